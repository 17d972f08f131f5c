# A 0220 without a retrieval number was posted after a row that had named its late increment

Severity: wrong money. Status: fixed.

**How it showed.** An 0100 held 1.00. A row of 1.11 named its increment, which had not arrived. Then came the 0220 of 1.11, which quoted the 0100, and last the increment. The card paid 2.22.
A fuzzer that a tester of the clients wrote showed it on real processes, in 1 of 600 purchases.

**Cause.** Until the increment arrives, only [a retrieval number](row-names-a-lost-increment.md) linked the row to the hold, and these messages had none.

**Fix.** Nothing proves that the two are one purchase. But a completion that exceeds its hold may well lack an increment, and one that is declined is still posted by its own row. So under the sixth rules it gets `94`
if a final row of its very amount has found no hold, and has named a time between its hold's and its own, unless both have retrieval numbers.

**Test.** `test_a_row_without_a_retrieval_number_that_names_a_late_increment_is_paid_once` in `testing/end_to_end/test_clearing.py`. The test after it shows the cost.

**Cost.** A valid 0220 with a tip is left to its row, if the card has had the row of a lost purchase of that very amount from that time. The hold stays until the increment or that row comes, or it expires.

**Limits.** [It is still posted twice](completion-after-its-clearing-row.md) if the hold covers the 0220, or the row comes second. The same goes if the hold has ended or the row is forgotten, for which no search of the archive was tried.
