# A shard that was paused during another's cold start answers in slots that the other has passed

Severity: wrong order. Status: fixed. Date: 2027-01-10.

**Who found it.** [An independent test of the mark](../runs/check-of-the-mark-and-standbys.md), on real processes.

**How it showed.** Both replicas of shard 1 were paused. Shard 0 made a cold start, guessed 10 s on, answered and was killed. Shard 1 woke, and answered 9,791 slots too low.
The voters had the mark, no clock was wrong, and no link was cut. No money was wrong, and each shard's own order held. Release 0.4 holds, as its slots follow the wall clocks.

**Cause.** Only a process that had never met a member heeded the mark. One that woke listened for running members, and took silence for agreement.
The simulator then showed a second way: a cold start answered after 55 ms, and a member does not even listen after a pause of up to 250 ms.

**Fix.** [A member that wakes learns the mark as a new process does](../decisions/slot-mark.md#pauses), and a cold start listens for longer than a short pause before it uses a guess. [Some cases remain](paused-shard-wakes-with-nobody-to-ask.md).

**Tests.** `time/paused_shard_reuses_slots.py`, and the scenarios `rule-14-paused-shard-misses-a-cold-start`, `rule-14-cold-start-within-a-short-pause` and `rule-14-paused-shards-wake-without-the-voters`.
