# An authorization that came after its completion held the money again

Severity: wrong money. Status: fixed.

**How it showed.** An 0120 or a delayed 0100 that came after its 0220 got `00`, and held the amount for a week. The same went for a pending refund after its credit.

**Cause.** A posting that found no open hold left nothing under the hold's ID.

**Fix.** The edge then reverses the hold's ID, or leaves a `deduct_hold` for a partial completion, or a `reverse_refund` for a credit. These are in the feed, so an archive has them too.

**Test.** `every_order::a_hold_with_an_advice_of_the_same_name_a_completion_and_a_reversal` and `a_hold_that_is_reduced_and_completed_in_instalments`.

**Cost.** A second request for such a completion, which gets `68` while the archive that it needs is behind. A `post` through another interface leaves no mark.
