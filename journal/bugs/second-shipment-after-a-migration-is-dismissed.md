# `resolve --earlier` dismissed a true second shipment

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

An independent test of the operator's tools found it (`testing/regressions/operator/second_shipment_after_a_migration_is_dismissed.py`). An order's first shipment of 10,000 was captured
and cleared before a migration. The second shipment's row of 10,000 came after it, was taken for that capture's row, and was dismissed for good.

**Cause.** The rule knew an earlier row only by its posting. A row that release 0.1 matched with a capture posted nothing. It left a declined `close_hold` that names the capture, and the rule
neither read that nor asked whether the archive reached back to the purchase.

**Fix.** The rule also reads whatever names one of the purchase's postings, and leaves the row to a person if it finds such a receipt. It decides nothing unless the archive has the whole purchase.

**Test.** `test_a_row_from_before_the_upgrade_is_not_dismissed_for_a_posting_that_has_had_its_row`.

**Cost.** `--earlier` reads the archive twice, and settles nothing if the archive begins after the purchase did.
