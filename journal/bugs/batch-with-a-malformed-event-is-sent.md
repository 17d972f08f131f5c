# A batch with a malformed event was sent

Severity: operating. Status: fixed. Date: 2027-01-09.

**Found by** an independent test of clients and connectors.

**How it showed.** A batch had a payment and a row of step `A01`. The payment was made, although a batch with a malformed request is to send nothing.

**Cause.** The edge checked each field by itself, and left to the router whether they made sense together.

**Fix.** The edge asks the router's own question of every request before it sends any. That also covers an opening balance below its limit.

**Test.** `test_a_full_batch_is_answered_in_order_and_a_bad_one_not_at_all`, and `testing/regressions/clients/batch_with_a_malformed_event_is_sent.py`.

**Cost.** Such a batch is now refused whole as `invalid`.
