# A restore does not give the archive back what it has moved to `lost/`

Severity: lost data. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of [the continuous backup](../decisions/continuous-backup.md), on real processes.

**How it showed.** A moment was restored, and `archive --after-restore` moved the later changes to `lost/`. Then a later moment was restored with the same archive. Its ledger had all 31,430 answers, and the archive only 20,600.
Moments with answers that an accepted loss had given up lacked those in the archive too. Two other moments from before the acceptance got a gap although no change was missing.
`_coverage.json` shows each gap, so queries fail and late requests are `too_old`, and the archiver warns. But no command fails.

**Cause.** The restore fills only an archive of the backup's cluster that ends before the moment. These archives end later, in another history. The archiver cuts them back to where the two parted, and by then has no backup to fill them from.

**Fix.** The missing rule is that the lineages decide: the archive is cut back to the last slot that it shares with the backup, and filled from there (`writer/rewinding.rs`).

- When the archive goes on with a restored cluster, it keeps the old cluster's tracks. So it can go back to that cluster, and compare each shard with a later backup.
- If the lineages show that it has every entry of the backup, there is no gap. Before, any moment within the slots of a loss got one, whichever shard had lost what.
- The plan was to cut back in the restore. But a restore can be called off, and would then have taken a serving cluster's changes out of its archive. So the restore still only adds, and its notice says where the backup is.
  `archive --after-restore` cuts back and fills, and refuses to go on without the backup unless it gets `--accept-gap`. The manifest records that it was cut back, so a killed archiver's successor fills it.

**Limits.** The log must reach back to where the two part. The archive keeps the tracks of its last eight clusters, and release 0.4 kept none. Beyond those limits there is a gap, with a warning.

**Test.** `backup/later_restore_leaves_the_archive_without_its_changes.py`. In `backup_following.rs`, `the_archive_follows_restores_to_either_side_of_an_accepted_loss_in_any_order` and
`a_later_restore_takes_nothing_from_the_archive_until_it_is_told_and_then_needs_its_backup`. The false gaps have `a_moment_within_the_slots_of_a_loss_leaves_no_gap_if_the_archive_has_all_its_entries`.
