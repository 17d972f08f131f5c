# A 0220 that arrives after its clearing row is posted again

Severity: wrong money. Status: open.

**How it showed.** A clearing row posts a purchase, and its 0220 comes later, or while that file is being cleared. The account pays twice.

**Cause.** The ledger forgets a hold that has ended, and the edge posts a completion without a hold, as it must for a hold that expired.

**Fix.** None yet. `clear` cannot see a message that has yet to come. The ledger would have to keep each posted hold until it would have expired, which
multiplies the memory of holds. That was not built.

**Test.** `testing/end_to_end/test_clearing.py`, as expected to fail.

**Cost.** None.
