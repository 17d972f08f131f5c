# A backup that began during an outage did not wait for it

Severity: stall. Status: fixed.

**How it showed.** In the outside check's run with seed 156668831, a backup began just as its only shard stopped, for 24 s. It failed with "no node is serving", although `--wait-seconds` was 30. It left no backup, and said so. The outside check found it on real processes.

**Cause.** The first connection had the client's own limit of 10 s. Only the later steps went by `--wait-seconds`.

**Fix.** It tries to connect for that long, and says so every 10 s. A certificate that is refused still fails at once.

**Test.** `a_backup_that_begins_while_no_node_serves_waits_as_long`.

**Cost.** A backup of a cluster that is down fails after 30 s, not 10. While it connects, the wait is rounded up to a multiple of 10 s.
