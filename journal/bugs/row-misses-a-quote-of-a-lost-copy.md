# A row was posted after a completion that had quoted a lost copy of an increment or advice

Severity: wrong money. Status: fixed.

**How it showed.** An increment or an 0120 was lost, and came as its repeat with a new field 7. The 0220 quoted the first copy, and was posted. The row named the 0100, and without a retrieval number it was posted again.
A tester of the ISO 8583 fixes found it on real processes.

**Cause.** The ledger had linked the two copies, but the feed has only the name that was quoted. History linked the copies of an 0100, and not those of its increments and advices.

**Fix.** `Purchase::named` takes in the other times of those too, within 180 s, if no such message has arrived with that time and no retrieval number tells them apart.

**Test.** `test_a_row_is_not_posted_after_a_completion_that_quotes_a_lost_copy_of_its_increment_or_advice` in `testing/end_to_end/test_clearing.py`.

**Cost.** Without retrieval numbers, a row can be taken for the completion of a lost 0100 that had the trace number of its increment within 180 s.
