# A joiner whose source has no spare disk gets in only when the load falls

**What was left of this is now [a stated limit](../decisions/stalls-without-room.md), with an alarm and a scenario that passes.**

Severity: stall. Status: open.

**How it shows.** A copy takes longer than a lap of its source's log, and the source's disk or `disk_budget` has room neither for a backlog nor for the older checkpoint. Under a load that does not fall, the copy begins again and again.
The shard goes on deciding until its witness is full, and then refuses until the copy is done. Nothing is lost.

**Cause.** The parts that the joiner has yet to copy must be kept somewhere, and so must the entries behind them.

**What was tried.** It is [fixed where the source has room](joiner-never-catches-up.md). Keeping the checkpoint without room [filled the disk of the only replica](recruit-fills-its-sources-disk.md), which is worse.

**Why no fix is possible without room.** Take a source whose disk has room for its log, one checkpoint and the next one's new parts, and no more. Say that the load changes B bytes of parts in each lap of the log, which takes T seconds, and that
the copy moves fewer than B bytes in 2T.

1. The source must publish a checkpoint in every lap. Otherwise its log is full and the shard stops, or it overwrites entries that its own disk needs, and is no copy any more (Rule 18).
2. To write the checkpoint after that, it must remove the parts that the last one replaced. So no version of a changing part is on its disk for more than 2T. Its memory has only the newest.
3. A joiner needs every part as of one slot. It cannot take parts of different slots and replay the log into them: the log has commands and not their results, and a result depends on other parts. Whether an ID is new, whether the
   horizon has passed it and whether memory is free are questions about the whole state of that slot, which nobody has any more.
4. So it must fetch the B changing bytes of one checkpoint within 2T, which it cannot.

Each way out gives up a premise. More room is what the fix uses where there is any. A faster copy would break `copy_bytes_per_s`, and does nothing for a slow link. A longer lap means refusing requests, which happens anyway once the witness is full, and
then the copy ends. A log of results would be another design. Giving up the parts that were served already would lower the room that is needed, but never to none, as the unserved ones change too. That was not built.

The argument covers only a copy of whole parts that needs over 2T for those that change. One that needs between T and 2T, or that sends only the changed bytes of a part, is not ruled out by it.

**What to do.** Raise `copy_bytes_per_s` or `disk_budget`, or free some of the disk.

**Test.** The scenario `recruit-of-a-source-without-room` is expected to fail. Its recruit gets in without `--checkpoint-room`.
