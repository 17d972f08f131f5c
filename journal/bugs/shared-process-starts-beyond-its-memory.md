# A shared process starts with more budgets than its machine has memory

Severity: crash. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of the operator's tools, on real processes.

**How it showed.** Eight nodes started in one process with budgets of four times the machine's memory. One node with the same sum was refused. The memory was not filled, so no kill was seen, but both replica sets would reach the limit at about the same time.

**Cause.** `crates/server/src/start.rs` compares each node alone with the machine.

**Proposed fix, untried.** Add up a host's nodes, as `raise-memory` does.

**Tests.** `processes/shared_process_starts_with_more_budgets_than_memory.py` is expected to fail.
