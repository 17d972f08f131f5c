# `clear` forgot which rows it had declined

Severity: wrong money. Status: fixed.

**How it showed.** A row that was declined as `unknown_card`, and posted from a file of its own, was posted again when its batch was resumed. A declined row
of a finished batch was called `done_before`, with exit code 0.

**Cause.** The ledger had no record of either.

**Fix.** The run that claims a batch notes in the ledger which rows it leaves out, and every run follows that. A batch's declined rows are noted
before it is finished, and come back as `declined_before`. `--skip-errors` no longer makes a decline a success.

**Test.** `command_line/clear.rs`.

**Cost.** Up to three markers for each 64 rows that have a decline. Batches that an earlier version finished have no such record, so without their report the command fails and says so.
