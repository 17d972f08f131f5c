# Gateways take seconds to find a process that serves

Severity: stall. Status: open. Date: 2027-01-10.

**Who found it.** Independent tests of the clients and of recorded requests under faults, on real processes.

**How it showed.** In a cluster of one shard, no routers and 11 spares, a spare had replaced r1s0. When r0s0 was then killed or drained, the shard went on at once, but edges answered `unavailable` after 2 s. With 7 spares the slowest took 1.3 s.

In another, `routers add` named 16 first routers that were not yet started. Every command's payment was `unavailable`, though the nodes served. Python took 0.5 s to connect with 8 such routers, and 9.5 s with 40.

**Cause.** A gateway tries its candidates one at a time (`next_scout` in `crates/client/src/gateway/route.rs`). It stays on each for a back-off of up to 500 ms, even if that one has refused at once. Nothing resets the back-off when the active node is lost, and a gateway that is served tries only one spare in 10 s. It falls back on the nodes only when every router has been tried.

**Proposed fix, untried.** A gateway with nothing usable goes on as soon as a candidate has refused or said that it does not serve, with a fresh back-off. Better still, a node tells its gateways who has the places.

**Tests.** `clients/gateways_take_seconds_to_find_the_spare_that_replaced_a_node.py` and `clients/many_first_routers_shut_new_gateways_out.py` are expected to fail.
