# A replica that was given up, but is only cut off, catches an old arbiter up

Severity: lost data. Status: open.

**How it shows.** A replica and the only spare are out of reach. The operator runs `recover give-up` for that replica and adds a spare, with which the shard goes on. The arbiter then comes back with a disk from before that, and is reached only by the first two.
They catch it up to an epoch after which another has answered, and can go on from there. It was staged in the simulator.

**Cause.** [An added spare is eligible](cluster-file-changes-behind-a-partition.md) if those that do not know of it are too few for an epoch. One that was given up is not counted, but it does not know that.

**What was considered.** No fix was built. The two see just what they would if the other replica had died while the arbiter restarted, where they must go on. And the other side sees just what it would if both had been destroyed, where
`give-up` is the only way on. So one of those two recoveries would have to go. Turn the machine off before giving it up, as the runbook says.

**Test.** The scenario `rule-21-given-up-replica-is-only-cut-off`, which is expected to fail.
