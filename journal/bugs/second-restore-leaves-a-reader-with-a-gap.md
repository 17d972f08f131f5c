# After a second restore, the feed's error left a reader with a gap

Severity: wrong answer. Status: fixed. Date: 2027-01-10.

**Found by** an independent test of the operator's tools on real processes.

**How it showed.** A moment was restored and found too early, and a later one was restored. A reader had followed the first restored cluster. It was told to undo what came after the later moment and to go on, so it never got back the payments between the two moments.

**Cause.** Any slot that a restore had skipped was taken for one of the cluster that was backed up. Only such a reader has everything up to the backup.

**Fix.** No restored cluster begins before `Slot::least_after_restore`, and the old cluster does not get so far. A position beyond it is refused with the advice to read again and compare. That advice now also says to take what is lacking up to the backup from the archive or the balances, since the new feed does not have it.

**Test.** `only_a_reader_of_the_old_cluster_is_told_that_undoing_is_enough`, and `testing/regressions/backup/second_restore_tells_a_reader_to_go_on_past_changes_that_it_has_undone.py`, which depends on random IDs and so is not in CI.

**Cost.** A reader of another restore of the very same backup is told to compare too, although undoing would do.
