# A joiner whose source has no spare disk gets in only when the load falls

Severity: stall. Status: open.

**How it shows.** A copy takes longer than a lap of its source's log, and the source's disk or `disk_budget` has room neither for a backlog nor for the older checkpoint. Under a load that does not fall, the copy begins again and again.
The shard goes on deciding until its witness is full, and then refuses until the copy is done. Nothing is lost.

**Cause.** The parts that the joiner has yet to copy must be kept somewhere, and so must the entries behind them.

**What was tried.** It is [fixed where the source has room](joiner-never-catches-up.md). Keeping the checkpoint without room [filled the disk of the only replica](recruit-fills-its-sources-disk.md), which is worse.
A source could give up the parts that it has served already, and so need less room. That was not built.

**What to do.** Raise `copy_bytes_per_s` or `disk_budget`, or free some of the disk.

**Test.** The scenario `recruit-of-a-source-without-room` is expected to fail. Its recruit gets in without `--checkpoint-room`.
