# Two commands overlooked a witness that had only a closed stretch

Severity: operating. Status: fixed. Date: 2027-01-09.

**Who found it.** A reading of [the fix that closes stretches](retired-witness-without-room.md).

**How it showed.** Only in the simulator. A witness was destroyed just after its stretch had been closed. The shard went on counting on that disk, and the operator
could not give it up. By reading, `upgrade` did not count that disk either, when it looked for processes that are down.

**Cause.** Closed stretches got a list of their own. `recover give-up`, the node that takes its order, and `upgrade` still looked only at the members and the retired.

**Fix.** They go by all disks that the shard relies on, and a closed stretch that is given up is a reason for a new epoch. The plan already dropped such a stretch.

**Tests.** The scenario `closed-stretch-is-given-up`, which fails with the fix taken out. No test stages it for the two commands.

**Cost.** None.
