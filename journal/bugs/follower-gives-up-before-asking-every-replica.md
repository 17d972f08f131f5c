# The follower left a gap before it had asked every replica

Severity: lost data. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of the operator's tools, on real processes.

**How it showed.** The last of three spares had a replica's place. While the follower was away for a small part of a lap, the other replica lost its disk and copied the shard again. The restarted follower said that
the nodes had overwritten their log, and the moments of its absence were lost, although the spare had that log.

**Cause.** The follower gave up after three refusals. Each turn tried only one further process, so all three came from the same replica.

**Fix.** After a refusal it asks every process that may be a replica, all at once. It gives up once as many have refused as the shard has replicas, or after 5 s if some do not answer.

**Test.** `backup/follower_leaves_a_gap_before_it_has_asked_the_replica_on_a_spare.py`.

**Cost.** While a replica is down, a new log after a true gap begins 5 s later.
