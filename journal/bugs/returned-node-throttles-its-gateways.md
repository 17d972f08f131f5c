# A node that returned as a spare throttled its gateways for good

Severity: stall. Status: fixed. Date: 2027-01-10.

**Found by** an independent check of recorded requests against the promises, on real processes.

**How it showed.** In a cluster without routers, a node was replaced and then started again. Its gateways went back to it. At 700,000 payments a second, 224,060 of 2,797,699 were then refused as `overloaded`, where none had been before.

**Cause.** A router whose replica is no member sends each shard only two batches in a slot, because its backlog consists of retries. It learned that state from the replica in each iteration. Once the replica had closed, nothing told it anything, and the last state stayed. So did the replica's last time for pacers, and its demand for readings of other clocks.

**Fix.** A process without a replica has its router forget all three.

**Test.** The scenario `returned-node-forwards-at-full-speed.txt`, and `testing/regressions/membership/node_that_returns_as_a_spare_throttles_its_gateways.py`, which needs a host that carries 60,000 payments a second and so is not in CI.

**Cost.** Whatever is left of such a backlog when the replica closes is sent at full speed.
