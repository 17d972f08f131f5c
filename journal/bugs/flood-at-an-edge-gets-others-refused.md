# A flood at an edge got some of the other callers' requests refused

Severity: wrong refusal. Status: fixed. Date: 2027-01-09.

**Who found it.** A run of the regression scripts on a busy machine.

**How it showed.** Beside one holder's flood, up to 3% of two modest holders' requests were `overloaded`, which breaks P36. On a machine with far more work than cores it was 11 of 122, some of them ten seconds into the flood.

**Cause.** A router's quota takes a whole edge for one gateway, and refuses whichever of its requests come next. The edge held a flooder back only after a modest holder had suffered.
It then allowed a fixed cost of 4,096 in flight (`edge/src/share.rs`), which can be more than a slow shard's quota. While the flood's backlog drained, the edge itself also refused any holder with 64 in flight.

**Fix.** An edge with TLS has a second gateway, the reserve. A request that the first refuses gets one more try there, within the same two seconds, if its holder has little in flight and the others
have three times as much. The reserve has a quota of its own, which a flooder cannot use, so nothing depends on the size of a quota or on timing. What the edge asks in its own role for such a holder goes there at once.
The edge's own limit spares a holder that has under half of an equal part.

**Rejected.** We designed two others, and built neither.

- The edge's limit could follow the quota, by falling at each modest holder's refusal. But one hot shard, or a holder who provokes refusals, would then throttle a busy holder on every shard.
- The router could divide the quota among the edge's callers. It would have to count what each has in flight, on every request's path.

**Tests.** `a_flood_that_fills_the_gateways_quota_gets_no_other_holder_refused` and `a_modest_holder_is_not_refused_while_the_backlog_of_a_flood_drains`.
`security/one_caller_starves_an_edge.py` allowed 5%, and now allows no refusal. Before the fix it had 9 in 485.

**Cost.** An edge with TLS has one more thread and twice the connections to routers, and starts a second later during an outage. A modest holder's request is copied once more.
Four or more holders that flood together can each put a little on the reserve, which a very small quota may not hold.
On a machine with ten times more work than cores, each modest holder still got one `unavailable`, as before the fix. We suspect the flood's first backlog, but have not traced it.
