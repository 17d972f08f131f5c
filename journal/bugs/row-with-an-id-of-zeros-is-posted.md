# A row with an ID of zeros was posted as a purchase of its own

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of clearing.

**How it showed.** An 0200 posted 4,600. Its row had 32 zeros for `life_cycle`, and posted 4,600 more. `clear` exited with 0.

**Cause.** The edge knew that zeros mean no ID, and `clear` had a check of its own that did not.

**Fix.** Both ask `RequestId::if_given`. To `clear`, zeros in `life_cycle` or `hold` are an empty field, so the row is malformed and nothing is posted.
A router asks it too, so such an event is `invalid` over HTTP and the gateway protocol.

**Cost.** None.

**Test.** `each_bad_field_has_its_flaw` and `an_event_with_an_id_of_zeros_is_not_admitted`. On real processes: `testing/regressions/purchases/row_with_an_id_of_zeros_is_posted.py`.
