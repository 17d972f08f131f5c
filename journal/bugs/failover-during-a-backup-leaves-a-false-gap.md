# A failover during a backup gave the archive a false gap

Severity: wrong refusal. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test with random faults. Release 0.3 has it too.

**How it showed.** One shard failed over while a backup ran. After its restore, `archive --after-restore` declared a gap in a whole archive, so every earlier payment's retry or reversal was `too_old` for good.

**Cause.** The archive assumed that every shard serves in a backup's slot, so a slot between two of a shard's epochs meant a loss. But that slot is the latest shard's, and another may have been failing over.

**Fix.** The restore's notice has each shard's lineage in the backup. A shard casts no doubt if the archive has read the backup's last branch at least as far. Without a notice the doubt remains, and `--backup` gives one.

**Tests.** `a_backup_from_between_two_branches_leaves_a_gap_only_if_it_goes_further_in_the_first` and `backup/failover_during_a_backup_gives_the_archive_a_false_gap.py`.

**Cost.** None.
