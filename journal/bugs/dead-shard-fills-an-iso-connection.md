# A dead shard holds up the other cards of an ISO 8583 connection

Severity: stall. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of the clients, on real processes.

**How it showed.** One shard of two was down, and a switch sent 4,096 sales for it. A sale for the healthy shard, behind them on the same connection, waited 8.1 s, against 0.4 s without the fault. The wait grows while over 512 messages a second go to the dead shard.

**Cause.** The client retries `unavailable` until its deadline of 2 s, and the edge keeps the message that long. Such messages take all of the connection's `MAX_IN_FLIGHT` places (`crates/edge/src/iso8583/connection.rs`).

**Proposed fix, untried.** Let one shard take only a part of those places, and refuse its further messages at once.

**Tests.** `edge/dead_shard_holds_up_an_iso_connections_other_cards.py` is expected to fail.
