# `authorize_many` said that the client was closed after it had paid

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Found by** an independent test of clients.

**How it showed.** When another thread closed the client, the call raised the error of one that has sent nothing. Up to 987 of its payments had been debited.

**Cause.** Each payment of the batch asked anew whether the client was closed.

**Fix.** A batch asks once, and sends through a handle of its own, which `close` does not end.

**Rejected.** A lock around the batch would make `close` wait, and could deadlock in a signal's handler.

**Test.** `test_a_batch_is_sent_whole_although_the_client_is_closed_meanwhile`, and `testing/regressions/clients/authorize_many_says_closed_after_paying.py`.

**Cost.** None.
