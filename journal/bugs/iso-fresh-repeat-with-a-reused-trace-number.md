# The repeat of a lost message is taken for an earlier one with its trace number

> Closed on 2027-01-08 by [the life-cycle ID](../decisions/purchases.md). `test_a_trace_number_that_is_used_again_names_no_earlier_purchase` in `testing/end_to_end/test_ambiguities.py` shows it.

Severity: wrong money. Status: closed.

**How it shows.** A terminal uses a trace number twice for one card and one amount: within 180 s and with no field 37, or within a day and with the same one. The second message is lost. Its repeat gets the first one's approval, and moves nothing.
An 0121 that follows an 0100 is taken so whatever its amount, and so is an 0221 that follows an 0200, since an advice may change the amount. A 0201 that follows an 0220 gets `94`, and so does an 0121 that follows an 0120 of another amount.
An 0221 that follows a refund of another amount gets `94` too. Its reversal then takes back that refund, and its row is declined.
Within a day, two lost messages with one trace number are also taken for one if [the first one's repeat was refused](iso-refused-repeat-blocks-its-copies.md).
[Its row](clear-takes-a-row-for-another-sale-with-its-trace-number.md) has a fix of its own.

**Proof that no exact fix is possible.** For the repeat: in a second history there was one purchase, and the network repeats it with a new time. The bytes are the same, and it must not be debited again.
For an 0121 of another amount: in the second history it is the advice of that very 0100, with a new time, and the network has approved another amount. It must then replace the hold.
The same goes for a hold that an increment's advice has placed, whose own advice has another amount.

**What was tried.** [It is refused](iso-trace-number-used-again-after-three-minutes.md) beyond 180 s without field 37. To refuse the rest would be to refuse every repeat with a new time whose original was approved.
Commit 5663576 debited the repeat once it had forgotten the first purchase, but then it debited true repeats twice too.

**Test.** `the_repeated_advice_of_a_lost_refund_is_not_taken_for_an_earlier_refund_with_its_trace_number`, `the_repeat_of_a_lost_sale_is_not_approved_as_an_earlier_one_with_its_trace_number` and `the_repeat_of_a_lost_advice_is_not_taken_for_that_of_an_earlier_hold_with_its_trace_number`, in `crates/edge/src/iso8583/purchase_tests/open_bugs.rs`, are expected to fail.
`an_0121_of_another_amount_is_not_approved_as_an_earlier_advice_with_its_trace_number` shows the refusal.
