# After a cold start, a shard can answer in slots that another has passed

Severity: wrong order. Status: open. Date: 2027-01-10.

**Who found it.** The outside audit, in `upkeep_random_faults_2x2` with seed 12.

**How it showed.** Shard 1 stopped 0.8 s before shard 0, and then every process restarted. Shard 1 gave 1,878 requests slots up to 793 below those that shard 0 had answered before they were sent.
No link between the shards was cut at the restart, and no clock was wrong. Only the order across shards broke (Rule 14). No balance was wrong, nothing was lost, and each shard's own order held.

**Cause, by reading.** After a cold start, all follow the first node that they hear, and only that node guesses how far the slots have come (`Timekeeper::guess`). While it still reads its disk, it has no log and no calendar to guess from, and
shows the wall time. A node of another shard that has recovered sooner follows that clock, jumps to the end of its own log, and becomes a member. From then on nobody guesses. That is too early if the slots were ahead of the wall
clocks, as each earlier cold start leaves them. A first node with an empty folder should have the same effect, which was not staged.

**A likely fix,** not tried: a node that has met no member guesses from its own log before it begins an epoch, whoever is first.

**Test.** `testing/regressions/time/cold_start_reuses_another_shards_slots.py`, which is expected to fail. It holds back the first read of shard 0's logs, and passes without that.
