# A resolved reversal hid another terminal's reversal

Severity: lost data. Status: fixed. Date: 2027-01-09.

An independent test of clearing found it (`testing/regressions/purchases/resolved_reversal_hides_another_terminals_reversal.py`). Two 0420s of one card lacked field 62, and shared only their trace number. The second
was never listed, and its debit of 8,800 stayed.

**Cause.** Exceptions that look alike are copies. A reversal's event has neither a digest nor the original amount, since its ID stands for those, and these had no ID.

**Fix.** The note of such a reversal, which is part of its key, has its amount and the digest of its trace number, acquirer, terminal and merchant.

**Rejected.** Putting the digest in the event, which would make it invalid as a reversal. Using the retrieval number, which a repeat may change.

**Test.** `test_two_terminals_reversals_without_ids_are_two_exceptions`.

**Cost.** A reversal that is repeated across the upgrade is listed twice.
