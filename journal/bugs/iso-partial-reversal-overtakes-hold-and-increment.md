# A partial reversal that overtook both its hold and an increment left the increment held

Severity: wrong money. Status: fixed.

**How it showed.** The reversal counted an increment, and arrived before the hold. The hold was brought down to its total, and the increment was then added in full, until the completion.

**Cause.** A reversal that waited for its hold kept only the total that it left.

**Fix.** It also leaves a `reverse_part` under the hold's ID, which has the replaced amount and which an archive knows. The hold then awaits the increment, [as if it had come first](iso-partial-reversal-of-a-hold.md).

**Test.** `a_partial_reversal_that_overtakes_a_hold_and_the_increment_that_it_counts`.

**Cost.** Such a reversal takes one more request, and one more record in the feed. A hold that arrives between the two requests awaits nothing. An 0100 must still have exactly the missing amount, so [two overtaken 0100s](iso-partial-reversal-overtakes-two-increments.md) are held in full until the completion.
