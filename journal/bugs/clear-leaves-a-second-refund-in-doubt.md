# Without history, the second refund of an open purchase is left in doubt

Severity: stall. Status: open.

**How it shows.** One file has two refunds that name a purchase whose hold is still open, and its run can read neither the feed nor an archive. It credits the first, stops at the second, and exits with 1.
No wrong money moves. Run it again with settlement's certificate or an `--archive`.

**Cause.** It is the cost of [a fix for wrong money](clear-credits-a-refund-of-an-open-purchase-again.md). The ledger keeps only the sum of a purchase's refund rows, and not which files had them.

**What was tried.** A fix in the command was worked out and not built. It would take the ledger's approval of the first refund as proof that no earlier file had one. But that answer may be one that another run
of the same file got with history, and the second refund could then be credited twice. A safe fix needs the ledger to remember the file with the sum.

**Test.** `test_two_refunds_of_an_open_purchase_in_one_file_are_credited_where_no_history_can_be_read`, in `testing/end_to_end/test_clearing.py`, which is expected to fail.
