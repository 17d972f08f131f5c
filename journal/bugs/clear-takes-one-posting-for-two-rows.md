# One posting was taken for several clearing rows

Severity: wrong money. Status: fixed.

**How it showed.** Two rows were reported as `posted_before`, with exit code 0, and the money had moved once. That happened to a hold and a sale with one retrieval number, to two holds that one 0220 had ended,
to two sales with one trace number within 180 s, and to equal refunds of one purchase.

**Cause.** Each row was judged by itself, and a row that is left out left nothing in the ledger.

**Fix.** A posting goes to one row, and first to one that quotes it (`clear/matches.rs`). Another row of that file, which only a number links to it, is posted. Any other is declined as `posted_otherwise`.
Later files learn of the match from a receipt in the feed, and a run takes its turn after its receipts, so a file that runs beside it sees them.

**Test.** The three tests with `does_not_stand_for` in their names, and `test_a_row_is_posted_although_a_sale_has_used_its_retrieval_number_again`, in `testing/end_to_end/test_clearing.py`.

**Cost.** A request and a declined `close_hold` in the feed for each `posted_before` row, and about 150 bytes in the command. A second row in another file must be sent again by hand.
Files that earlier builds cleared have left no receipts. A marker would need no history, but would take an account's memory for each such row for good.
