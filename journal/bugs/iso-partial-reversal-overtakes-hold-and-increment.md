# A partial reversal that overtakes both its hold and an increment leaves the increment held

Severity: wrong money. Status: open.

**How it shows.** The reversal counts an increment, and arrives before the hold. The hold is brought down to its total, and the increment is then added in full, until the completion.
The same goes for a reversal that overtakes two 0100 increments.

**Cause.** A reversal that waits for its hold keeps only the total that it leaves.

**What was tried.** [It is fixed](iso-partial-reversal-of-a-hold.md) where the hold comes first. To keep the replaced amount and the time too, in the ledger and in an archive's word, was not built.

**Test.** `a_partial_reversal_counts_the_increment_that_it_overtakes_with_its_hold`, in `crates/edge/src/iso8583/purchase_tests/open_bugs.rs`, is expected to fail.
