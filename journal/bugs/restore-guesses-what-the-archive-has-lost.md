# After a restore the archiver guessed which changes the backup lacks

Severity: lost data. Status: fixed.

**How it showed.** In both cases no archiver ran between the command and a later backup and restore.

- `recover accept-loss` left its notice and failed, and the missing replica came back. `--after-restore` moved payments that the ledger still had to `lost/`.
- `--risk-lost-answers-without` did lose payments. `--after-restore` kept them and removed the notice, so lookups showed them for good.

**Cause.** The old cluster is not there to be asked. The archiver went by the name of a notice, which says only what a command was about to do.

**Fix.** The notice of a restore has each shard's lineage in the backup. The archiver compares that with what it has read, and takes out exactly what the backup lacks.
If a loss was announced and the restore was not told of the archive, it refuses until it is given the backup with `--backup`. If a shard has had 16 epochs with entries since the archiver last ran, even that cannot tell. It then
goes on only with `--accept-gap`, and keeps the changes, which settle no late request.

**Test.** `a_restore_takes_nothing_out_for_a_loss_that_was_announced_and_never_came`, `a_restore_takes_out_what_was_lost_at_a_risk_although_no_archiver_saw_that` and
`an_archiver_that_is_not_told_what_the_backup_has_does_not_guess`.

**Cost.** A restore that names an archive reads the backup's logs once more. One that does not may need the new option.
