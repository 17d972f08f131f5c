# The repeat of a lost message is taken for an earlier one with its trace number

Severity: wrong money. Status: open.

**How it shows.** A terminal uses a trace number twice for one card and one amount: within 180 s and with no field 37, or within a day and with the same one. The second message is lost. Its repeat gets the first one's approval, and moves nothing.
An 0121 is taken so whatever its amount, and so is an 0221 that follows an 0200, since an advice may change the amount. A 0201 that follows an 0220 gets `94`. [Its row](clear-takes-a-row-for-another-sale-with-its-trace-number.md) has a fix of its own.

**Proof that no exact fix is possible.** For the repeat: in a second history there was one purchase, and the network repeats it with a new time. The bytes are the same, and it must not be debited again.
That does not cover an 0121 of another amount than an 0120 with its name. The table does not say whether such a hold was placed by an increment's advice, where the amounts do differ. To store that was not tried.

**What was tried.** [It is refused](iso-trace-number-used-again-after-three-minutes.md) beyond 180 s without field 37. To refuse the rest would be to refuse every repeat with a new time whose original was approved.
Commit 5663576 debited the repeat once it had forgotten the first purchase, but then it debited true repeats twice too.

**Test.** `the_repeat_of_a_lost_sale_is_not_approved_as_an_earlier_one_with_its_trace_number`, in `crates/edge/src/iso8583/purchase_tests/open_bugs.rs`, is expected to fail.
