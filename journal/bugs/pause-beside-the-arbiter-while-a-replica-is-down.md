# A shard that has lost a replica waits if the rest were paused while the arbiter restarted

Severity: stall. Status: closed on 2027-01-08.

**Closed by [the replicated arbiter](../decisions/leases.md).** Pauses no longer matter. With only 2f+1 voters the shard still waits if the absent machine has a voter that has not been dropped. The rest of this entry describes the old arbiter.

**How it shows.** Two replicas and a spare. The arbiter is down, `r0s0` and the spare are paused for 2 s, and `r1s0` dies. The arbiter restarts with its own disk, and the two wake. The shard waits until `r1s0` is back, or for
`clockwork recover rebuild-configuration`. That breaks P23 and P31. Random faults found it. Staged on real processes, it serves at 422b011c, and also if only the spare was paused.

**Cause.** It is the cost of [a fix for lost data](frozen-replica-that-was-given-up-caught-up-an-old-arbiter.md). While a replica is silent, processes that have all been frozen do not end the arbiter's doubt.

## Why no safe fix exists

Take two runs, in which `r0s0` and the spare are frozen for as long. In run A, `r1s0` dies and the arbiter restarts with a sound disk. In run B an operator takes the two for dead, gives `r0s0` up and adds a spare, with which `r1s0` answers
a payment. Then the arbiter restarts with a disk from before that, while `r1s0` and the new spare are out of reach.

The two that wake, and the arbiter, have the same disks and get the same messages in both. If they serve in A, they fork the shard in B. That fork was worse, so the fix is kept.

**Test.** The scenario `rule-21-pause-beside-the-arbiter-while-one-is-down`, which is expected to fail.
