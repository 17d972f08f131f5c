# An archive hid the payments that a restore brought back from an accepted loss

Severity: wrong money. Status: fixed.

**How it showed.** A backup had payments that `recover accept-loss` then gave up. The archiver had not read them, being down or not yet started, and went on in the new history. The backup was
restored, to get the payments back. The archive lacked them and said that it had no gap, so a late retry was debited again.

**Cause.** The archive knew only of the losses that it had had to take out. Otherwise it compared slots, and it had passed the backup's.

**Fix.** At each change of branch that it reads, the archiver asks the shard how that epoch ended. Unless that is known to be no loss, the manifest keeps the slots up to the next entry, and a
backup in those leaves a gap. No late request is settled with what came before such a backup either, as the archive's history may have committed entries that the backup's had dropped.

That missed a loss of which the shard has no record, as when its configuration is rebuilt and the missing replica returns empty. So a restore also leaves a gap if any shard that the archive
has read was between two epochs in the backup's slot, or if the backup's newest branch is none that it has read.

**Test.** `a_backup_with_changes_that_were_lost_without_a_record_leaves_a_gap_too`, `a_backup_is_of_another_history_if_it_lies_between_two_branches_or_in_one_that_was_never_read`,
`a_backup_with_changes_that_were_given_up_before_the_archive_saw_them_leaves_a_gap`, in `crates/clockwork/tests/command_line/archive.rs`, and
`no_request_is_settled_with_what_came_before_a_backup_of_a_history_that_was_given_up`.

**Cost.** One call for each change of epoch. An archiver that is over 32 epochs behind takes each for a loss, which matters only to a backup taken between two epochs. A backup that ends just as
some shard fails over leaves a gap too. The second check sees only each shard's last 16 epochs, and of the backup's branches only the newest.
