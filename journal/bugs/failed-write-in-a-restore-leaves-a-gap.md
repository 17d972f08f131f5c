# One failed write in a restore leaves the archive a gap for good

Severity: lost data. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test on real processes.

**How it showed.** One write failed while `restore --configuration` added the backup's last changes to the archive. It warned and exited with 0. `archive --after-restore` then recorded a gap although the backup had those changes, and `--backup` could no longer close it.

**Cause.** The restore must go on without the archive, so it only warns. But the archiver opened the backup only if it had to cut the archive back, and also only warned if filling failed.

**Fix.** No gap is recorded while the backup may close it. The archiver opens the backup whenever the archive ends before a change that it may have, and fails if it cannot read it or write the changes. `--accept-gap` goes on without them.

**Test.** `archive/one_failed_write_in_a_restore_leaves_the_archive_a_gap_for_good.py`.

**Cost.** After a restore that warned of a gap, the archiver's host needs the backup or `--accept-gap`.
