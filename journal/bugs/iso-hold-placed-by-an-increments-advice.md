# A hold that an increment's advice had placed was doubled after an upgrade, or could not be placed again

Severity: wrong money. Status: fixed.

**How it showed.** An 0120 that quotes a missing hold places it. If it was an increment's, two things went wrong. Repeated after the restore of an e3b3163 backup, it was
held twice if its 0100 had been declined. And if it was reversed, the hold's own advice got `94` and held nothing.

**Cause.** The old release left no name of the advice on the hold. And nothing told a hold that this reversal had ended from one that was completed.

**Fix.** Such an advice is known by its amount. The reversal leaves a note under the hold's ID, and an advice with that very name then places the hold again.

**Test.** `the_advice_of_an_increment_with_which_an_earlier_release_placed_the_hold_is_held_once` and `a_hold_is_placed_by_its_advice_after_its_increment_has_come_first_and_been_reversed`.

**Cost.** One more stored response for such a reversal, and one more request for an 0120 that gets `94`.

**Limits.** The first needs the hold's ID to be remembered, and the second that or [an archive](iso-late-advice-of-a-vacated-hold.md). An advice with a name of its own may as well be the advice of another increment of
a hold that was reversed, [which nothing tells apart](iso-advice-with-the-amount-of-its-hold.md), and holds nothing.
