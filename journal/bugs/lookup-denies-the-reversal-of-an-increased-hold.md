# A lookup denied the reversal of a hold whose increase had been reversed

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the archive.

**How it showed.** A hold of 100 was increased by 50. The increase was reversed, and then the hold. The lookup said `reversed: false`. Release 0.3 was right.

**Cause.** `reversed` now goes by the money that stands in the hold's record. That has the increase, but not its reversal, which names no hold. So 50 seemed to be held.

**Fix.** Increases are left out of that sum, as a hold's full reversal ends whatever is left of them.

**Tests.** `test_a_hold_counts_as_reversed_whether_or_not_its_increase_was_reversed_first`, and `purchases/lookup_denies_the_reversal_of_an_increased_hold.py`.

**Cost.** None.
