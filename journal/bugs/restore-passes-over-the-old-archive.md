# A restore passed over the old cluster's archive

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Found by** an independent test of the known limits: `testing/regressions/known/untold_archive_shows_a_lost_payment.py`.

**How it showed.** After `restore --dir`, as the guide gave it, queries and lookups went on showing a payment that the restore had given up.

**Cause.** `restore` asked the new cluster's file whether there was an archive to tell. Only the old cluster knew.

**Fix.** A backup records whether its cluster had an archive. A restore of such a backup is refused until it is given that archive, or `--without-archive`.
`recover accept-loss` had the same mistake where the file named an `archiver` but no `archive`: it only warned, and now refuses too.

**Rejected.** Recording the place, and leaving the notice there unasked. A rehearsal would then stop the live cluster's lookups and clearing.

**Test.** `a_restore_does_not_pass_over_the_archive_of_the_old_cluster`, in `crates/clockwork/tests/command_line/archive_notices.rs`.

**Cost.** One more option for those commands. The new field is one that older releases skip, and their backups lack it, so those restore as before.
