# Behind many routers, an overloaded shard answered nothing in time

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** A reading of the routers' limits, in search of [the 269,859 requests that never settled](witnesses-churn-after-a-zone-is-lost.md). We then staged it on real processes.

**How it showed.** A shard that carries 14,000 requests a second was offered 40,000 through 40 routers. After the first two seconds, not one request was answered within its deadline.

**Cause.** A quota never cuts a router's queue below 8,192 requests, as a slow disk makes long latencies without any queue. But each router had that floor to itself, and nothing bounded their sum.
Once the queue outlasts the deadline, every request is sent again, and the retries alone can keep it so.

That fits the large run, in which each of 150 routers could admit about 4,900 requests for a shard, and the load's hottest account gets over 100,000 a second. It is an inference, as that size was not run again.

**A wrong guess.** Reads had succeeded while payments were refused, so we first suspected the memory for IDs. But `init` sizes that for the hottest account.

**Fix.** Once answers take over 750 ms, the routers divide the floor among them. Below that nothing changes, so a joiner may still delay requests by 500 ms.

**Tests.** `retries_through_many_routers_do_not_keep_a_shards_queue_beyond_their_deadlines` has the large run's numbers. With the old floor, over 200,000 of 270,000 requests are unsettled after 20 s, and now none is.
`clients/retries_through_many_routers_never_settle.py` demands 140,000 answers in time. It got 42,120 before the fix and 203,272 with it. Its first run with the fix got only 126,712, on a host whose load average was over 200.

**Cost.** A router that has far more than its share of the traffic refuses sooner while its shard's answers take over 750 ms. What is admitted before the quota begins can still end as unknown: 20,000 to 72,000 requests in these runs.
