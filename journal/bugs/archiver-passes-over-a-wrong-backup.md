# `archive --after-restore --backup` passed over a wrong backup

Severity: wrong answer. Status: fixed.

**How it showed.** The option named another backup than the one that had been restored. The archiver exited with 0. By the code, it then keeps a payment that an accepted loss has given up, and a second run with the right backup comes too late.

**Cause.** The notice of a backup that is not the cluster's origin is ignored, as it may be left from a restore that was called off.

**Fix.** The command compares the backup with the cluster's origin before it writes the notice, and refuses another.

**Test.** `an_archiver_refuses_another_backup_than_the_one_that_was_restored`.

**Cost.** None.
