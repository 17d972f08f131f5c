# A capture was taken again after the `partial` row that had posted it

Severity: wrong money. Status: fixed.

**How it showed.** A `partial` row took 4.00 of a hold of 10.00. The delayed 0200 for those 4.00 got `00`, and the card paid 8.00. A tester of the clients found it on real processes, with no fault.

**Cause.** Only postings were compared with the sum of a hold's rows. A capture needs an open hold, which a final row ends but a `partial` one leaves.

**Fix.** Under the sixth rules a capture that is no larger than that sum is declined as `posted_otherwise`. A `partial` row marks its hold, and a capture of a marked hold needs history once its account has forgotten a row.

**Test.** `test_a_capture_is_declined_after_the_partial_row_that_may_have_posted_it` and the test after it, in `testing/end_to_end/test_clearing.py`.

**Cost.** A capture that was another part of the same purchase is declined too, and is left to its own row. Rows from before the sixth rules have left no mark, and count only while they are remembered.
