# A partial reversal that overtakes two increments leaves them held

Severity: wrong money. Status: open.

**How it shows.** The reversal's field 4 counts two 0100 increments that arrive after it. Both are held in full, until the completion or the hold's expiry. Nothing is posted wrongly.

**Cause.** An 0100 counts as overtaken only if it has exactly the amount that is missing.

**What was tried.** [One increment is fixed](iso-partial-reversal-of-a-hold.md), and so is any number of advices. To count smaller 0100s too was not built: after a reversal with a wrong field 4, they would be approved and not held.

**Test.** `a_partial_reversal_counts_two_increments_that_it_overtakes`, in `crates/edge/src/iso8583/purchase_tests/open_bugs.rs`, is expected to fail.
