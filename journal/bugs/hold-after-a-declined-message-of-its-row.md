# A hold stays if the message that its row has named comes later and is declined

**Closed on 2027-01-08** by [clearing by events](../decisions/clearing-by-events.md). The test is `test_a_purchase_stands_at_its_rows_amount_and_holds_nothing_in_any_order`. What follows describes the old design.

Severity: wrong money. Status: closed.

**How it shows.** A row names a completion or an increment that has yet to come, and so finds no hold. That message then gets `94`, or `13` if it is a 0200 that exceeds the hold.
The purchase is debited once, and its hold stays until it expires or is reversed. A pending refund stays likewise. A tester's fuzzer found it on real processes.

**Cause.** Only that message links the row to the hold, and `94` promises that the message had no effect.

**What was tried.** The edge ended the hold after such a decline. That [broke the promise](iso-94-ends-a-hold.md), and was undone. `00` would approve a request that was not carried out, or an advice with an amount that was not posted.
It is fixed for an 0120, and for a purchase's 0220 with the row's amount, which get `00`. A later run of `clear` could end the holds that the ledger has linked to rows. That was not built.

**Test.** `test_nothing_is_held_after_a_row_and_the_completion_that_it_has_named` and one case of `test_the_row_of_an_increment_ends_its_hold`, in `testing/end_to_end/test_clearing.py`, are expected to fail.
