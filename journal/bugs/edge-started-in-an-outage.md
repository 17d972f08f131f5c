# An edge that started in an outage answered nobody, and paid later

Severity: stall. Status: fixed.

**How it showed.** An 0800 and a payment had no answer in 10 s. The payment was debited when the cluster came back, long after its caller had left.

**Cause.** The ports listened while the edge waited for its first node, so the kernel queued the calls.

**Fix.** The edge waits one second for a node, and then serves without one, as in any outage. It listens only from then on.

**Test.** `testing/end_to_end/test_running.py`.

**Cost.** A port that cannot be used is reported only once the nodes' names resolve.
