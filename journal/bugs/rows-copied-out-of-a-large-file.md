# A few rows that are copied out of a large clearing file are posted again

Severity: wrong money. Status: open.

It is fixed wherever the feed or an archive has the earlier file.

**How it showed.** A row of a cleared file was put in another file, although it had not been declined. It named no hold, and was posted twice.

**Cause.** Only a sample of each file is marked in the ledger. A mark for every row is as large as an account, so one day's clearing would fill `account_memory`.

**Fix.** A row's ID now says what the row was and where in its file (`clear/row_id.rs`). Before it posts, `clear` compares every row with the postings in the nodes' feed, and in the
archive if it has one and the file has at most 4,096 accounts (`clear/repeats.rs`).

**Still open.** Only the sample is left if neither reaches back to the earlier file, if `clear` has neither settlement's certificate nor an archive, or if both files are cleared at the same time.

**Test.** `command_line/clear.rs` and `testing/end_to_end/test_clearing.py`, where the case without any history is expected to fail.

**Cost.** A pass over the whole feed for each file, one more read for each card, and about 50 bytes of the command's memory for each row. None was timed.
