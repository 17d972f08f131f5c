# An upgrade left a false gap in the archive, so no earlier payment could be reversed late

Severity: wrong money. Status: fixed.

**How it showed.** A tester of the operator's tools found it on real processes, with no fault, by following the changelog: stop the gateways, let the archiver catch up, take a backup,
and restore it. `archive --after-restore` said that the archive lacked changes, although it had them all. A late reversal of any earlier payment was then `too_old` for good, and the money stayed taken.

**Cause.** The archiver took any slots between its end and the backup's for a gap. A backup sends reads of its own, so there are always some if the archiver stops first.

**Fix.** If the archive ends before the backup, the restore replays the backup, and its notice says whether the feed has any change after that end. The log alone cannot tell, since a retry
is no change and a read may make a hold expire. The archiver leaves no gap if there is none, and if each shard's lineage shows that it has read the backup's history. Where an early format has no lineages,
no epoch may have begun in between. If one did begin, a later restore of another backup from those slots still leaves a gap, as that may have changes which were lost.

Whatever is not shown stays a gap: when the restore is not told of the archive and the archiver has no `--backup`, when a checkpoint lies after the archive's end, or when the host has too little memory for a shard.

The steps were wrong too. Holds expire without gateways, so on a real ledger that order leaves a true gap. The runbook also had a feed reader go on `--from oldest`, which silently skips what
it had yet to read before the backup's slot. The developer of this fix saw that on real processes; the reader's own bookmark is refused, as it should be. The changelog and the runbook now let the archiver and the
readers get past the backup first. A restore that finds a gap says so while the old cluster can still close it.

**Test.** `an_archiver_that_caught_up_and_stopped_before_the_backup_leaves_no_gap` and `a_loss_after_the_archivers_end_leaves_a_gap_only_if_a_backup_with_the_lost_change_is_gone`. True gaps are in
`a_change_between_the_archivers_end_and_the_backup_is_a_gap_unless_the_old_cluster_closes_it` and `reads_and_retries_leave_a_backup_unchanged_unless_a_hold_expires_or_a_checkpoint_hides_them`.

**Cost.** If the archive is behind the backup, the command that leaves the notice rebuilds each shard once more, one at a time, as `backup --verify` does. The notice has one more field.

**Not built.** A true gap could often be filled from the backup's log. A false gap that an earlier build has recorded stays.
