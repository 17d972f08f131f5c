# One shard that is down stops all the others, once their feeds are full

> Closed on 2027-01-08 by [a track for each shard](../decisions/several-archivers.md). The script holds, and `test_a_shard_that_is_down_stops_neither_the_payments_nor_the_lookups_nor_the_late_requests_of_another` in `testing/end_to_end/test_archivers.py` shows it.

Severity: stall. Status: closed on 2027-01-08.

**How it shows.** A tester of the core found it on real processes at d9d9461a, in two runs of two. The cluster file named an `archiver`, which ran. Both replicas of one shard were killed. With 4 MiB of feed,
the other shard refused every payment after 173,000. That breaks P29. Nothing is lost, and a larger `feed_bytes` gives more time.

**Cause.** The archive has all shards' changes in one order, so it is only as far as the slowest shard. [Nodes keep what it lacks](nodes-drop-what-is-not-archived.md), and refuse payments rather than drop that.

**What was tried.** No fix was built. Dropping those changes would lose them. The archiver would have to store each shard's changes apart, and merge them later, which is another format of the archive.

**Test.** `one_shard_stops_all_through_the_archiver.py`, which is expected to fail.
