# A restore does not give the archive back what it has moved to `lost/`

Severity: lost data. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of [the continuous backup](../decisions/continuous-backup.md), on real processes.

**How it showed.** A moment was restored, and `archive --after-restore` moved the later changes to `lost/`. Then a later moment was restored with the same archive. Its ledger had all 31,430 answers, and the archive only 20,600.
Moments with answers that an accepted loss had given up lacked those in the archive too. Two other moments from before the acceptance got a gap although no change was missing.
`_coverage.json` shows each gap, so queries fail and late requests are `too_old`, and the archiver warns. But no command fails.

**Cause.** The restore fills only an archive of the backup's cluster that ends before the moment. These archives end later, in another history. The archiver cuts them back to where the two parted, and by then has no backup to fill them from.

**Fix.** None was tried. The restore would have to cut the archive back first, and then fill it. Until then the manual says to copy the archive.

**Test.** `backup/later_restore_leaves_the_archive_without_its_changes.py` is expected to fail.
