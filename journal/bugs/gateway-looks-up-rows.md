# A gateway could look up an issuer's clearing rows

Severity: security. Status: fixed. Date: 2027-01-09.

**Found by** an independent test of the archive.

**How it showed.** A gateway got 403 when it sent a row or a refund's presentment, but 200 when it looked one up.

**Cause.** Sending asked about the event, and the lookup only about the kind `event`.

**Fix.** Both ask `Event::needs_an_issuer`, through `kind_to_permit`. The lookup applies that to the event in an exception too, and to each reversal that it lists.

**Test.** `test_a_gateway_cannot_look_up_the_events_that_it_may_not_send`, and `testing/regressions/archive/gateway_looks_up_an_issuers_rows.py`.

**Cost.** None.
