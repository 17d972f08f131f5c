# After a restore the archiver guessed which changes the backup lacks

Severity: lost data. Status: fixed.

**How it showed.** In both cases no archiver ran between the command and a later backup and restore.

- `recover accept-loss` left its notice and failed, and the missing replica came back. `--after-restore` moved payments that the ledger still had to `lost/`.
- `--risk-lost-answers-without` did lose payments. `--after-restore` kept them and removed the notice, so lookups showed them for good.

**Cause.** The old cluster is not there to be asked. The archiver went by the name of a notice, which says only what a command was about to do.

**Fix.** The notice of a restore has each shard's lineage in the backup. The archiver compares that with what it has read, and takes out exactly what the backup lacks.

**Limit.** It still goes by the announced losses, and reports a gap, if the restore was not told of the archive, if the backup has format 4 or older, or if a shard has had 16 epochs with entries since the archiver last ran.

**Test.** `a_restore_takes_nothing_out_for_a_loss_that_was_announced_and_never_came` and `a_restore_takes_out_what_was_lost_at_a_risk_although_no_archiver_saw_that`.

**Cost.** A restore that names an archive reads the backup's logs once more.
