# Without history, the refund of an open purchase was credited by two files

Severity: wrong money. Status: fixed.

**How it showed.** A refund's row named a purchase whose hold was still open. A second file had that refund too, and its run could read neither the feed nor an archive. Both exited with 0, and the card was credited twice.

**Cause.** A run without history leaves such a row to the ledger, which took the open hold as a sign that nothing had been posted. But a refund leaves the hold of its purchase as it was.

**Fix.** Under the fifth rules the ledger refuses such a row if it remembers a refund's row for that purchase, or may have forgotten one. The row is then in doubt until a run has history.

**Test.** `test_a_refund_that_names_its_open_purchase_is_not_credited_again_where_no_history_can_be_read`, in `testing/end_to_end/test_clearing.py`.

**Cost.** The second refund of a purchase that is still held needs the feed or an archive, unless [both are in one file](clear-leaves-a-second-refund-in-doubt.md).
