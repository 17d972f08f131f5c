# One key could have the others refused, or slowed to a crawl

Severity: security. Status: fixed.

**How it showed.** During one gateway's flood, an edge refused nine in ten requests of its other callers. Empty messages from a backup's key took a router's
median latency from 2 to 595 ms.

**Cause.** An edge's callers shared one pool, first come first served. A router shared its time and its in-flight limit by connection, and a holder chooses how
many it opens. The other ports hung up on the oldest connection, whoever had it.

**Fix.** All of these now count by holder: `edge/src/share.rs`, `router/src/holder.rs` and `net/src/guests.rs`. A router charges for the bytes that it reads, so pings and tiny TLS records
count too.

**Tests.** `edge/src/share.rs`, `router/src/sessions/tests.rs`, `router/src/in_flight_limit.rs` and `net/tests/calls.rs`.

**Cost.** A lone holder gets 49,152 requests in flight at an edge with TLS, not 65,536, and about 3,000 while it is making others suffer. At a router that has other holders
too, one gets 7/8 of the in-flight limit. Each request updates two more counters at a router, and eight at an edge. We did not measure that.
