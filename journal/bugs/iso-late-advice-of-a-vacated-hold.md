# A hold's advice holds nothing, if its increment's advice was reversed and the hold's ID is forgotten

Severity: wrong money. Status: open.

**How it shows.** An 0100 is lost. The 0120 of its increment comes first, places the hold, and is reversed. Once the hold's ID is forgotten, its own 0120 gets `94`, also with an archive, and holds nothing. Its completion is still posted once.
A tester of the clients saw it with a fuzzer on real processes.

**Cause.** [It is fixed while the ID is remembered](iso-hold-placed-by-an-increments-advice.md), by a note under that ID. The note is not in the feed, and the reversal is there under the other advice's ID.
So under the hold's ID an archive has the same as for a hold that was completed, which must not be placed again.

**What was not tried.** The archive could follow the account's changes from the hold to that advice and its reversal, and say so in the late request.

**Test.** `a_hold_is_placed_by_its_late_advice_after_its_increment_has_come_first_and_been_reversed`, in `crates/edge/src/iso8583/purchase_tests/open_bugs.rs`, is expected to fail.
