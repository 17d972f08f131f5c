# A partial reversal that overtook two increments left them held

Severity: wrong money. Status: fixed.

**How it showed.** The reversal's field 4 counted two 0100 increments that arrived after it. Both were held in full, until the completion or the hold's expiry.

**Cause.** An 0100 counted as overtaken only if it had exactly the amount that was missing, since field 4 may be wrong.

**Fix.** A smaller one, with a field 7 no later than the reversal's, is held in full and counted. Once they come to the very amount that was missing, the hold goes down to the reversal's total. So a wrong field 4 still swallows nothing.

**Test.** `a_partial_reversal_counts_all_the_increments_that_it_overtakes`, in every order, and `increments_are_held_in_full_unless_they_come_to_what_a_partial_reversal_has_counted`.

**Cost.** All but the last are held for a while, and need the funds for that.
