# After a second restore the archive hid a gap

Severity: wrong money. Status: fixed.

**How it showed.** Monday's backup was restored, and then Tuesday's. What lay between stayed in `lost/`, and a late retry of it was debited again.

**Cause.** The archiver compared slots of two different clusters, and never asked which cluster the backup was of.

**Fix.** A restored ledger names its backup's cluster and slot. The manifest keeps how far it follows each forebear, and the slots of accepted losses. A backup beyond those leaves a gap, and one of any other cluster is refused.

**Test.** `a_backup_with_changes_that_the_archive_has_given_up_leaves_a_gap`.

**Cost.** Requests from before the gap that the archive lacks are `too_old`. If an epoch began in the gap, it may have followed a loss, so the others are too. Nothing is taken back from `lost/`.
