# A hold's advice held nothing, if its increment's advice was reversed and the hold's ID was forgotten

Severity: wrong money. Status: fixed.

**How it showed.** An 0100 was lost. The 0120 of its increment came first, placed the hold, and was reversed. Once the hold's ID was forgotten, its own 0120 got `94`, also with an archive, and held nothing.
A tester of the clients saw it with a fuzzer on real processes. The developer of the fix compared the orders of these messages, and found the same within the retry window if the increment's 0100 had come before its advice.

**Cause.** [While the ID is remembered](iso-hold-placed-by-an-increments-advice.md), a note under it says what has happened. The note is not in the feed, and the reversal is there under the other advice's ID.
So under the hold's ID an archive had the same as for a hold that was completed, which must not be placed again. And no note was left if the hold had dropped the advice's name, as it does for a known increment.

**Fix.** The terms of the change that placed the hold depend on the advice's name. The archive finds that advice by them among the account's changes (`archive/src/placement.rs`), and says in the late request that its reversal
has ended the hold, unless a completion has quoted either. If it has no reversal it names the advice, and the ledger answers `archive_behind` if it may have had one since.
Under the sixth rules the note is also left when a known increment's reversal takes all of such a hold.

**Test.** `crates/edge/src/iso8583/purchase_tests/vacated_holds.rs`, and `test_a_late_advice_places_the_hold_that_the_reversed_advice_of_its_increment_has_ended` in `testing/end_to_end/test_late.py`.

**Cost.** A late 0120 that conflicts with an earlier advice's hold has the account's changes since that hold read, and gets `91` until that is done. That was not timed. A late request has one more flag.

**Limits.** An edge without an archive refuses the advice, as it does every late message. The advice still gets `94` if another increment has changed the hold beside a known one, since the archive does not work out whose
reversal or completion came last. Within the retry window, a completion that quotes the reversed advice does not keep the hold from being placed again.
