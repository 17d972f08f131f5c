# A few rows that are copied out of a large clearing file are posted again

Severity: wrong money. Status: open.

**How it showed.** A row of a cleared file is put in a file of its own, although it was not declined. It names no hold, and is posted twice.

**Cause.** Only a sample of each file is marked in the ledger.

**Fix.** None. Telling every row takes a mark for every row, for ever. Each is as large as an account, so one day's clearing would fill `account_memory`.
Rows that name a hold are checked against its history instead.

**Test.** `testing/end_to_end/test_clearing.py`, as expected to fail.

**Cost.** None.
