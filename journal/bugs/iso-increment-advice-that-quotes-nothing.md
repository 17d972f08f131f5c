# The advice of a lost increment is a hold of its own, if it quotes nothing

> Closed on 2027-01-08 by [the life-cycle ID](../decisions/purchases.md). `test_advices_are_told_apart_by_their_steps_and_not_by_their_amounts` in `testing/end_to_end/test_ambiguities.py` shows it.

Severity: wrong money. Status: closed.

**How it shows.** The completion ends the first hold, and the advice's stays until it is reversed or expires.

**Proof that no fix is possible without field 37.** A terminal holds 30.00, an 0120 for 20.00 that quotes nothing arrives, and then a completion for 50.00 that quotes the hold. In one history the 0120 was for an increment.
In the other it was for a second purchase, and the completion has a tip. The bytes are the same, and the 20.00 must stay held only in the second.

**With field 37.** [It is fixed](iso-completion-with-its-holds-retrieval-number.md) where the 0220 has the advice's retrieval number and has paid for its hold. Otherwise the proof holds for [a terminal that uses one number for all](iso-constant-retrieval-number.md).

**Test.** `the_advice_of_a_lost_increment_that_quotes_nothing_ends_with_its_hold`, in `crates/edge/src/iso8583/purchase_tests/open_bugs.rs`, is expected to fail.
