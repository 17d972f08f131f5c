# A joiner with a hung disk seemed healthy

Severity: stall. Status: fixed.

**How it showed.** Its source kept the log for it, and the shard decided 2,500 requests a second instead of 100,000.

**Cause.** Only the log and the storing of parts were watched, and not recovering, clearing or installing.

**Fix.** In every state, a disk is hung if it has a job and no call to it has ended for five times `hung_after`. The driver counts the calls, as
loading a large ledger is one job of minutes.

**Test.** The scenario `joiner-hangs-before-its-first-write`.

**Cost.** Two atomic additions for each call to the disk.

**What failed.** At first a write that gave way to another folder's hung log did not count as waiting, so a recruit beside a hung witness seemed sound.
`a_write_that_gives_way_to_another_folders_hung_log_is_no_progress` and `testing/regressions/membership/recruit_with_a_hung_disk_is_never_replaced.py` show that.
