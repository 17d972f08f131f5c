# A hold's advice with another amount is taken for a lost increment's

> Closed on 2027-01-08 by [the life-cycle ID](../decisions/purchases.md). `test_advices_are_told_apart_by_their_steps_and_not_by_their_amounts` in `testing/end_to_end/test_ambiguities.py` shows it.

Severity: wrong money. Status: closed.

**How it shows.** An 0120 with a name of its own quotes a hold, has another amount, and has no `10` in field 39. Both amounts are held until the completion.

**Proof that no fix is possible.** We approve an 0100 for 30.00. In one history our response is lost, and the network approves 29.00 in its place and sends an 0120 with `00`. In the other an increment of 29.00 is lost,
and the network approves that and sends the same 0120. 29.00 must be held in the first, and 59.00 in the second.
[The other fields](iso-advice-with-the-amount-of-its-hold.md) do not settle it.

**Test.** `an_advice_of_a_hold_may_have_another_amount_and_a_name_of_its_own`, in `crates/edge/src/iso8583/purchase_tests/open_bugs.rs`, is expected to fail.
