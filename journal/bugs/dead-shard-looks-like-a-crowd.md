# One dead shard had an edge refuse requests for the healthy ones

Severity: stall. Status: fixed. Date: 2027-01-09.

**Found by** an independent test of clients.

**How it showed.** With one of two shards down, an edge refused over 60% of a holder's holds for the other as `overloaded`, at 1,000 requests a second.

**Cause.** A modest holder's wait for the dead shard was taken for a wait behind the busy one. The busy holder's requests for that shard then filled the lowered limit.

**Fix.** Only a late decision or `overloaded` shows a crowd. What waits for a dead shard does not count against the lowered limit. The edge does not know a request's shard, so it goes by what has lately been refused as `unavailable`.

**Rejected.** The first half alone is not enough: one slow failover lowers the limit, and the dead shard would then keep it low for good.

**Test.** `requests_that_wait_for_a_shard_that_is_down_neither_show_nor_make_a_crowd`, and `testing/regressions/clients/dead_shard_has_an_edge_refuse_the_healthy_ones.py`.

**Cost.** The estimate lags by one request's deadline, 2 s.
