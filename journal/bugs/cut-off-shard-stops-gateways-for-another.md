# A shard that is cut off stops another's accounts at some gateways

Severity: stall. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of recorded requests under faults, on real processes.

**How it showed.** A cluster had two shards and no routers, and a spare had replaced one replica of shard 0. Shard 1 was then cut off from the other servers. Half of the edges got `unavailable` for shard 0, which served, for as long as the cut lasted.

**Cause.** Their home and their standby were both nodes of the shard that was cut off (`gateway/route.rs` in `crates/client`), and retries use only those two.

**Proposed fix, untried.** Try further routers after repeated `unavailable`.

**Tests.** `clients/cut_off_shard_stops_another_shards_accounts_at_some_gateways.py` is expected to fail.
