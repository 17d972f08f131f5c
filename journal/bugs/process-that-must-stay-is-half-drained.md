# A process that must stay leaves some of its members drained

Severity: stall. Status: open. Date: 2027-01-10.

**Who found it.** Independent tests of the protocol under faults and of the operator's tools, on real processes.

**How it showed.**

- A shared process got SIGTERM, and stayed for a node that was a witness. Its other node left its shard all the same. After one crash, that shard decided nothing for 20 s, though the node ran.
- A spare got SIGTERM, and stayed as one shard's witness. It did not stand in at another shard's first crash, and that shard decided nothing for 25 s.
- One node of a shared process could not get its standby ready, as its packets to the spare were lost. Its sound neighbour stayed out of its own shard for as long as that lasted.

**Cause.** Each member of a process drains by itself, and the process puts the drain off only if `is_held_back` says so (`crates/protocol/src/node/drain.rs`). That misses a witness, and a node whose standby is heard but never ready. A spare drains all of its witnesses at once, and one that drains is never ready to stand in.

**Proposed fix, untried.** Any member that has long been staying holds its process back, and the drain of all its members is then put off, on a spare too.

**Tests.** `processes/shared_process_keeps_a_drained_replica_out_for_its_witness.py`, `processes/spare_that_must_stay_stands_in_for_no_other_shard.py` and `processes/drain_of_neighbours_stays_half_done.py` are expected to fail.
