# A final row left its hold if a capture had come before it

Severity: wrong money. Status: fixed.

**How it showed.** A 0200 captured 6.00 of a hold of 10.00. Its `purchase` row was `posted_before`, and 4.00 stayed held until they expired. A row that named a declined 0200 left the whole hold.
A tester of the clients found it on real processes, with no fault.

**Cause.** A row that was posted before sent only its receipt. And only history knows which hold a 0200 has quoted.

**Fix.** `clear` notes those holds when it looks a row up, and closes them before it marks the batch as done (`note_holds_left` in `clear/matches.rs`).

**Test.** `test_a_final_row_ends_its_hold_although_a_capture_has_posted_it` and the test before it, in `testing/end_to_end/test_clearing.py`.

**Cost.** One more request and one more `close_hold` in the feed for each final row of a capture. A row that is not its hold's last must say `partial`, or later captures find no hold.
For a row that names an approved capture [this was undone](split-shipment-is-never-posted.md).
