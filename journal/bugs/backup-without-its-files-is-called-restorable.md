# A backup without its old files was called restorable

Severity: a wrong answer. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of [the continuous backup](../decisions/continuous-backup.md), on real processes.

**How it showed.** The older files of a place were deleted, as a bucket's expiry rule would. `--verify` found no backup, while `status` and the metric went on showing the last second.

**Cause.** The follower reported from its memory of what it had written. The nodes also kept the furthest moment that they had ever been told.

**Fix.** The follower looks for the latest moment's files every 5 s, and reads all kept files at a bounded pace. It reports a survey without what is damaged, and the nodes let it take its word back. It writes the header and the index's markers again, and fetches the log and a base anew. See [the decision](../decisions/backup-checks.md).

**Test.** `backup/backup_without_its_old_files_is_called_restorable.py`, and `a_backup_whose_files_are_gone_is_not_reported_and_begins_again` in `admin/src/backup/continuous/simulation`.
