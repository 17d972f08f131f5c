# Without history, the second refund of an open purchase was left in doubt

Severity: stall. Status: fixed.

**How it showed.** One file had two refunds that named a purchase whose hold was still open, and its run could read neither the feed nor an archive. It credited the first, stopped at the second, and exited with 1.
The developer of the fix that caused it found it.

**Cause.** It was the cost of [a fix for wrong money](clear-credits-a-refund-of-an-open-purchase-again.md). The ledger kept only the sum of a purchase's refund rows, and not which files had them.

**Fix.** Under the sixth rules the sum remembers its file, for as long as only one has added to it (`ledger/src/live_account/cleared.rs`). Such a sum does not stand in the way of that file's other rows, whose IDs keep each from being posted twice.

**Test.** `without_history_a_refund_is_credited_only_if_all_the_others_of_its_purchase_were_in_its_file` in `ledger/tests/ledger/cleared_holds.rs`, and
`test_two_refunds_of_an_open_purchase_in_one_file_are_credited_where_no_history_can_be_read` in `testing/end_to_end/test_clearing.py`.

**Cost.** Such a sum takes 8 more bytes in a checkpoint. A refund still needs history once another file has refunded the purchase, or its account has had a completion or forgotten a row since.

**What failed.** A fix in the command alone would take the ledger's approval of the first refund as proof that no earlier file had one. But that answer may be one that another run of the same file got with history.
