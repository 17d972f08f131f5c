# After a cold start, a shard could answer in slots that another had passed

Severity: wrong order. Status: fixed. Date: 2027-01-10.

**Who found it.** The outside audit, in `upkeep_random_faults_2x2` with seed 12.

**How it showed.** Shard 1 stopped 0.8 s before shard 0, and then every process restarted. Shard 1 gave 1,878 requests slots up to 793 below those that shard 0 had answered before they were sent.
No link between the shards was cut at the restart, and no clock was wrong. Only the order across shards broke (Rule 14). No balance was wrong, nothing was lost, and each shard's own order held.

**Cause.** After a cold start, all followed the first node that they heard, and only that node guessed how far the slots had come. While it still read its disk, or if its folder was empty, it had nothing to guess from, and
showed the wall time. A node of another shard followed that clock, jumped to the end of its own log, and became a member. From then on nobody guessed. That was too early if the slots were ahead of the wall
clocks, as each earlier cold start leaves them.

**Fix.** Only a shard's own log is sure to be at hand when it begins an epoch. So a replica that has met no member does not offer to be one while its clock is short of what its log says that others may have used (`Timekeeper::guess`).
That alone would part the shards, as each would begin at its own guess. Three more things keep them together:

- While no member is heard, all follow the first node *among those that are furthest on*, and no longer simply the first.
- A node whose clock has jumped listens for another 50 ms, so that two guesses meet before either shard answers.
- A guess goes 5 s beyond what is needed. Logs end up to 4 s apart, so the first guess satisfies the shards that recover later, and they make none.

**Rejected, by reasoning.** To keep the first node silent until it has read its disk would do nothing for a first node with an empty or an old folder. To wait for it would let one shard stop the others.

**Cost.** A cold start of several shards may take 50 ms longer, and wastes up to 10 s of slots instead of 5.

**What is left.** [A shard that was down for two cold starts](shard-that-was-down-reuses-slots.md) guessed too little, until [the voters kept a mark](../decisions/slot-mark.md). Only the first 21 nodes are asked for the time. If none of them has a log yet, two shards beyond them can guess differently, and are apart until their pacers have heard them as members.

**The model** of Rule 14 assumes clocks within the bound and has no steering, so it is unchanged. The mark came with a model of the guess.

**Tests.** `testing/regressions/time/cold_start_reuses_another_shards_slots.py`, and the scenarios `rule-14-first-node-has-nothing-to-guess-from` and `rule-14-two-shards-guess-at-once`. Since the mark, their twins `rule-14-first-nodes-have-no-log-and-no-mark` and `rule-14-two-shards-guess-beside-nodes-without-a-mark` catch the planted bugs.
