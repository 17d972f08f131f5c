# A busy client does not notice that its stream is dead

Severity: stall. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of the clients, on real processes.

**How it showed.** A client's TCP flow was dropped, as by a firewall, while its datagrams still passed. Bursts that were too long for a datagram then waited 2 s and ended as unknown, beside a healthy standby. That happened at 13 of 24 clients.

**Cause.** Any datagram ends a silence (`gateway/link.rs` in `crates/client`), and `gateway/lag.rs` times only one request at a time. So nothing watches an unanswered request while others are answered.

**Proposed fix, untried.** Time the oldest request that has no answer.

**Tests.** `clients/busy_client_misses_a_dead_stream_and_leaves_bursts_unknown.py` is expected to fail.
