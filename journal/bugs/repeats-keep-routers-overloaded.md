# Gateways' repeats kept routers overloaded after a stall

Severity: stall. Status: fixed.

**How it showed.** [One failover in 15 at the peak](../decisions/failover.md) collapsed into refusals, and 9 in 15 with a patience of 30 ms. In a model with 48 real gateways and two routers that are three quarters busy, one stall of 40 ms
left the routers saturated for as long as the run lasted, with 1.33 attempts for each request.

**Cause.** A router with a backlog takes longer to get round its connections than a gateway's patience. The gateway then repeated all its requests on the standby, which made that router's round longer in turn. Nothing damped this.

**Fix.** Each time that a silent router speaks again, the gateway waits twice as long before its next repeats, from one to eight times its patience. After 2 s without a false alarm it repeats at once again. New requests still move at once, and so do
those of a connection that breaks or a router that says that it does not serve.

**Test.** `repeats_do_not_keep_routers_overloaded_after_a_stall`, and the others in the client's `storms.rs`.

**Cost.** If a router hangs within 2 s of a false alarm, the requests that it has wait 60 to 480 ms longer.

**What failed.** The collapse was not reproduced on real processes. At 3 million requests a second, with a patience of 30 ms and `crash_after` 25, none of 11 failovers refused anything before the fix, and none of 11 after it.
After a kill the slowest request took 100 to 150 ms before, and 82 to 105 ms after, in seven alternating runs each. That this loop caused the old collapses is an inference from their dependence on the patience. A backlog that stands for half a second still ends in refusals, as any overload does.

**A fault of the fix.** If a silent node spoke again only to say that it did not serve, the wait was called off, and its requests were not repeated. Now they are at once
(`requests_that_were_left_with_a_silent_node_move_when_it_wakes_and_does_not_serve`).
