# A backup waited without limit for a shard whose clock was behind

Severity: stall. Status: fixed.

**How it showed.** One shard was an hour ahead. With `--wait-seconds 3` the backup had neither ended nor said anything after 30 s.

**Cause.** Each entry restarted the timer, and the backup's own calls made those entries.

**Fix.** A second timer runs from when it first has a shard's whole log and that is still short of the slot.

**Test.** `a_backup_gives_up_on_a_shard_whose_clock_is_behind_although_its_log_moves`.

**Cost.** None.
