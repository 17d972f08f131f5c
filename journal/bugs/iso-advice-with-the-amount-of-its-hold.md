# The advice of a lost increment is taken for its hold's, if it has the hold's amount

> Closed on 2027-01-08 by [the life-cycle ID](../decisions/purchases.md). `test_advices_are_told_apart_by_their_steps_and_not_by_their_amounts` in `testing/end_to_end/test_ambiguities.py` shows it.

Severity: wrong money. Status: closed.

**How it shows.** An 0120 with a name of its own quotes a hold and has its amount, or less with `10`. If it is an increment's, the increment is not held, or a decline ends the hold.

**Proof that no fix is possible.** We approve an 0100 for 30.00. In one history our response is lost, and the network approves it and sends an 0120 for 30.00 that quotes it. In the other our response arrives, an increment
of 30.00 is lost, and the network approves that and sends the same 0120. We get the same two messages, and 30.00 must be held in the first and 60.00 in the second. To refuse would be to refuse nearly every advice.

Fields 12, 13 and 37 are optional. Where they are present, the standard does not say whether an increment or an advice repeats its hold's or has its own, so a rule
that is right for one network doubles or drops holds on another. Field 38 of an advice is the network's own code, and field 41 is part of every name.

**Test.** `the_advice_of_a_lost_increment_for_as_much_as_its_hold_is_held`, in `crates/edge/src/iso8583/purchase_tests/open_bugs.rs`, is expected to fail.
