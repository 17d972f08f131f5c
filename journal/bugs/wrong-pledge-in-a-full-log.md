# A wrong pledge kept a sound replica from making space in its log

Severity: stall. Status: fixed in part. Date: 2027-01-10.

**Who found it.** A reading of [the fix for faulty replays](replay-outlives-its-pledge.md). Two scenarios then showed it.

**How it showed.** A replica with faulty memory pledged a wrong result, filled its log, and was mended by a restart. As a member, it then held up its shard for the 10 s that the scenario waits. As a joiner that was short of the cut, it was left out after `hung_after`, and did not come back.

**Cause.** No checkpoint is published while a pledge differs from the replay. Only a record ends the pledge, and only a checkpoint makes space for the record.

**Fix.** A member's epoch has judged its pledges against the other replicas', so those that still differ are known to be wrong, and hold nothing back. A joiner cannot tell which is wrong. So it lets go of its state and copies the shard,
once its source has a later checkpoint, with all the guards of a joiner that is too far behind. It logs the same line, that the source no longer has the slots.

**Wrong guess.** The first scenario filled both logs. The sound replica then has no space for its own pledges, nothing excuses the wrong one, and that replica stops alone, as [the decision](../decisions/pledges.md#what-is-left) says.

**What is left,** by reading. Such a joiner does not copy while it is retired, or if the shard has too few copies to answer without it, and so takes no checkpoint. It then needs a spare, or `--trust-replay-through`.

**Tests.** The scenarios `rule-4-wrong-pledge-in-a-full-log` and `rule-4-wrong-pledge-in-a-full-log-short-of-the-cut`.
