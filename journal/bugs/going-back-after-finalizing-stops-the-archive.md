# The documented way back from a finalized upgrade stopped the archive

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of upgrades.

**How it showed.** An upgrade from 0.3 was finalized, and one exception was dismissed. The old backup was then restored with 0.3, as the guide said. That release's archiver called a sound file damaged, and no reader worked.

**Cause.** Finalizing lets new kinds of record into the archive, as it does into the data folders. The guide kept a way back for the folders, and none for the archive.

**Fix.** The guide's steps now copy the archive before finalizing, and go back to that copy. No code has changed: release 0.3 cannot be taught to pass over a record.
Having the new program take the later changes out is not enough. The test found that 0.3 then still fails on the index.

**Tests.** `upgrading/going_back_after_finalizing_stops_the_archive.py` follows the new steps. It failed with the old ones.

**Cost.** Whoever wants that way back must keep a copy of the archive, or else begin a new one.
