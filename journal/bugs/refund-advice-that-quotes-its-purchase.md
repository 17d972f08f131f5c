# A refund is credited by its row and by its 0220, if that quotes the purchase

**Closed on 2027-01-08** by [clearing by events](../decisions/clearing-by-events.md). The test is `test_a_purchase_stands_at_its_rows_amount_and_holds_nothing_in_any_order`. What follows describes the old design.

Severity: wrong money. Status: closed.

**How it shows.** A purchase of 10.00 has a refund of 3.00. The refund's 0100 and its 0220 both quote the purchase in field 90, and have its retrieval number. The row names the refund's 0100.
The row and the 0220 each credit 3.00, in either order, with no fault and no lost message. The 0220 gets `00`, and `clear` exits with 0. It is credited once if the 0220 quotes the refund's 0100, as [iso8583.md](../../docs/gateways/iso8583.md#messages) asks.
A tester who tried to break the fixes for wrong money found it on real processes. d9d9461a has it too.

**Cause.** Only the retrieval number and the amount link the 0220 to the row. `has_refund_by_reference`, in `crates/ledger/src/live_account/other_names.rs`, does not compare them if the 0220 quotes a purchase that is known.

**What was tried, and why it was undone.** [An earlier fix](row-and-completion-with-different-names.md) matched a refund to any row with its retrieval number and amount. So at ac3c989d this 0220 got `94` if it came after the row. If it came first, both were credited there too.
But [the second of two equal refunds of a purchase](second-equal-refund-is-refused.md) got `94` as well, with no fault. 4e675937 therefore took refunds that quote their purchase out of that match, which opened this case again.

**Proof that no exact fix is possible.** In a second history the purchase has two refunds of 3.00. The first has an 0100 and a row, and the second has only a 0220. The messages and the row have the same bytes, and 6.00 are due.
So any rule either credits the one refund twice, or refuses the second of two.

**Test.** `test_a_refund_whose_0100_quotes_its_purchase_is_credited_once_by_its_advice_and_its_row`, in `testing/end_to_end/test_clearing.py`, is expected to fail in both orders where the 0220 quotes the purchase.
`test_a_second_equal_refund_of_a_purchase_is_credited_after_the_row_of_the_first` has the second history, and passes.
