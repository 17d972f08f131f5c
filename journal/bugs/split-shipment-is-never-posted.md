# The second shipment of an order was declined, and so was its row

Severity: wrong money. Status: fixed.

**How it showed.** A 0200 captured 4.00 of a hold of 10.00, and its row ended the hold. The 0200 for the rest got `25`, and its row was `posted_otherwise`. If the first row said `partial`, it was declined.
A tester of `clear` found it on real processes, with no fault.

**Cause.** [The fix for holds that were left](final-row-leaves-its-hold.md) took every `purchase` row of a capture for its hold's last. And no `partial` row could stand for a capture.

**Fix.** A row that names an approved capture leaves the hold, as before that fix. A `partial` row with a capture's amount is `posted_before`.

**Test.** `test_the_row_of_a_first_shipment_leaves_the_hold_for_the_second`, in `testing/end_to_end/test_clearing.py`.

**Cost.** [The rest stays held](hold-after-a-row-that-may-be-its-own.md) if no other shipment follows. A `purchase` row that names the 0100 still ends it, so the row of an earlier shipment must then say `partial`.
