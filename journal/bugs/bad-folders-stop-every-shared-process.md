# One bad folder in each of two shards stops every shard

Severity: stall. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of the operator's tools, on real processes.

**How it showed.** Three shards ran in one process for each replica set. The disk of r0s0 became read-only, and later that of r1s1. Both processes failed at every start, so no shard served, not even the one without a fault. With a unit for each node, all served.

**Cause.** A node has no life apart from its process. Its failure ends the process, and `crates/server/src/start.rs` starts all of a process's nodes or none.

**Proposed fix, untried.** Let a node start and fail alone, while the process only hosts it and says that one is missing. A node whose sync has failed must be as good as dead, and return only as a new incarnation that has read its disk past the page cache. A broken invariant must still end the process.

**Tests.** `processes/one_bad_folder_in_each_shard_stops_every_shard.py` is expected to fail.
