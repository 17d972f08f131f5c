# A quota took the distance between sites for a queue

Severity: stall. Status: fixed. Date: 2027-01-10.

**Who found it.** A check of the promises under load, on real processes.

**How it showed.** One shard in sites 56 ms apart carried 100,000 requests a second. When the load doubled, a third of it was refused for good in six runs of seven, although nothing had failed.

**Cause.** A router's quota aimed at a latency of 30 ms and a little, whatever the distance. Since release 0.4 an answer takes two round trips. So the quota fell to its floor, and its own refusals kept it there.

**Fix.** A replica tells routers how long its farthest member makes a commit take. A router adds two of those to its own round trip, and counts only the rest of a latency as a queue. The figure travels from version 17 on, so a router on its own keeps the stall until the upgrade is finalized.

**Rejected.**

- The quickest answer so far. It confirmed the cause, but goes stale when a failover moves the shard further away.
- The quickest of the last few seconds. Under a lasting overload that includes the queue, which would then grow with each window.
- The router's own round trips alone. It does not talk to a witness, which may be the only distant member.

**Tests.** `quota_controller/distance.rs` in the router, and `network/distant_sites_keep_refusing_a_load_that_they_carry.py`, which depends on speed.

**Cost.** One byte in each heartbeat to a router.
