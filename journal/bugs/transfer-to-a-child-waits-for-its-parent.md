# A transfer to a split's child waits for the dead parent

Severity: stall. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of transfers, on real processes.

**How it showed.** A split's parent was down, and the payer's nodes, behind routers, had not heard of the split. The payer was debited and the payee was not credited, though both of their shards served. That debt also kept the child from forgetting receipts. In a longer run its table was full after 4,225 transfers, and those from other shards then hung too.

**Cause.** An errand that has failed stays in its first lane, though the router has since learned of the child (`crates/router/src/courier.rs`).

**Proposed fix, untried.** Choose an errand's shard at every attempt.

**Tests.** `transfers/transfer_to_a_child_waits_for_its_dead_parent.py` is expected to fail.
