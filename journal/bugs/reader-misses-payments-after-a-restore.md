# A reader that followed the runbook missed payments after a restore

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Found by** an independent test of the known limits: `testing/regressions/known/reader_misses_payments_after_a_restore.py`.

**How it showed.** A reader had not got as far as the backup. Started on the new cluster `--from oldest`, as the runbook said, its records summed to 950 for a balance of 650.

**Cause.** The advice threw away the bookmark, which alone can show a gap. And the refusal of such a bookmark spoke of `feed_bytes`, not of a restore, and gave the same advice.

**Fix.** The runbook now has each reader go on from its bookmark. One from before the backup fails, names the slots that this feed lacks and where to get them, and gives the slot to go on from. `--from oldest` also says that the feed begins at a backup, as `--from start` did.

**Rejected.** Refusing `--from oldest` in a restored cluster. It asks for whatever there is, and is right for a new reader.

**Test.** `a_reader_that_had_not_reached_the_backup_is_told_what_it_lacks`, in `crates/clockwork/tests/command_line/backup.rs`.

**Cost.** In Rust, that refusal is `FeedError::BeforeRestore` and no longer `Behind`.
