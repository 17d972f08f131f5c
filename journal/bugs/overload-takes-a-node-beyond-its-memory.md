# Overload takes a node beyond its machine's memory

Severity: crash. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of the system's limits, on real processes.

**How it showed.** `init` had sized the replicas for machines of 512 MiB. After one gateway's flood of 20 s they took 738 to 778 MiB, and kept it. The test sets no limit, so no kill was seen.

**Cause.** Neither `init` nor the check at a node's start counts the queues. By a reading of the code, the feed's backlog alone may take 256 MiB.

**Proposed fix, untried.** Scale every queue to the memory that the budgets leave, and count it at the start.

**Tests.** `limits/overload_takes_a_node_beyond_its_machines_memory.py` is expected to fail.
