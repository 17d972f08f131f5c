# A bulk load had a healthy replica evicted as slow

**[grown-load.md](../decisions/grown-load.md) replaces this fix with a general rule.**

Severity: stall. Status: fixed.

**How it showed.** [Opening the accounts at full size](../decisions/failover.md#a-slow-replica-wait-or-stand-a-witness-in) cost 19 and 8 evictions. In the simulator, a bulk load through one router evicts a replica within 0.6 s if it fills the link between the replicas.

**Cause.** A full link keeps a queue of 16 ms in the network by design, and as much again at the sender. A member counted as late after 12 ms. Only a replica with a backlog of its own held its judgement, and with one busy sequencer the other has none.

**Fix.** While a link is full in either direction, a member whose datagrams keep coming has 48 ms more. One that stands still has not.

**Test.** The scenario `bulk-load-looks-slow`. `starved-replica-fills-its-links` shows that a starved replica still leaves the path.

**Cost.** While a link is full, a replica whose disk or link adds less than 60 ms is waited for.

**What is not covered.** The openings at full size were not repeated. On those virtual machines the network also [fell silent](../decisions/congestion.md#a-second-cause-outside-the-link) for longer than `crash_after` just after a start, even with nothing in flight.
That cannot be told from a crash, and a witness stands in as for any other.
