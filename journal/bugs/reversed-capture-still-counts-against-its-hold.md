# A reversed capture still counted toward its hold's total

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of holds.

**How it showed.** A hold of 1,000 had a capture of 600 reversed. A reduction to a total of 300 then gave back all that was held, and the capture of 300 was `unknown_hold`.

**Cause.** A hold's captured amount only ever rose. The models of the ledger had the same rule, so none of them objected.

**Fix.** Under rules 9 a reversal lowers it, also when a partial one overtakes its capture. The models follow. The checker of histories takes the earlier rule only in a run that begins before finalizing, and for each account only until it has seen the new one.

**Cost.** None. A reversal that was decided before finalizing, or one for a hold from before a migration, leaves the amount as it was.

**Test.** `a_reversed_capture_is_no_part_of_its_holds_total`. On real processes: `testing/regressions/purchases/reversed_capture_still_counts_against_its_hold.py`.
