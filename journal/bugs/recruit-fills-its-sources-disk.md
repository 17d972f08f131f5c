# A slow recruit filled the disk of the only replica

Severity: stall. Status: fixed.

**How it showed.** A replica was destroyed, and a spare copied slowly from the other, whose ledger was nearly full. Profiles were rewritten meanwhile.
The source's folder grew from 112 MiB past its `disk_budget` of 216, and it ended with a full disk.

**Cause.** This came with the fix of [joiner-never-catches-up](joiner-never-catches-up.md). A source without room for a backlog leaves the entries to a witness, and keeps the checkpoint. A lap of the log used to
end that, and now nothing did. The old checkpoint shares ever less with the new ones, so the source came to have two, just where it had been found to be short of room.

**Fix.** The source lets go of that checkpoint once its parts, the published ones and the next checkpoint's would exceed the budget. It also asks the disk after each checkpoint, and lets go if too little is free for two more and a log.
The backlog, too, now leaves room for as much as the last checkpoint wrote.

A backlog's file that could not be made, written or synced also ended the source, unless the cause was a full disk. Now it only ends the backlog.

**Tests.** The scenario `recruit-overruns-its-sources-budget`, `slow_recruit_overruns_its_sources_disk_budget.py`, and `a_backlog_that_cannot_be_synced_is_dropped_and_stops_nothing`.
Only the script, with `unbudgeted`, covers the disk's free space.

**Cost.** Such a copy begins again, as it did before there were backlogs.
