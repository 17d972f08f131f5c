# A hold's partial reversal released the fee, and did not count an increment that it overtook

Severity: wrong money. Status: fixed.

**How it showed.** A partial reversal without field 28 left the fee no longer held. One that came before an increment which it counted left that increment held in full.

**Cause.** A hold knew neither its fee nor the total that the reversal replaced.

**Fix.** The edge sends both as an annotation. A hold keeps its fee, and what the reversal has given back of increments that are yet to come. Such an increment must not have a later
field 7 than the reversal, and an 0100 must have exactly the amount that is missing. So a wrong field 4 swallows no later increment.

**Test.** `a_partial_reversal_that_counts_an_increment`, `a_hold_with_a_fee_and_partial_reversals_that_repeat_it_or_leave_it_out` and `a_partial_reversal_does_not_count_an_increment_that_was_sent_after_it`.

**Cost.** Those messages are 16 bytes longer. A hold takes 32 more bytes, and is still charged 240. Holds from before an upgrade know no fee, and an increment's fee is not kept apart.
[A reversal that overtakes the hold too](iso-partial-reversal-overtakes-hold-and-increment.md) has a fix of its own.
