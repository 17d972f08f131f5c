# Transfers stayed with a slow source

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of f58ca581, which caused it.

**How it showed.** With one replica's link at 1 Mbit/s, a backup had not ended after 80 s, nor a rejoin after 50 s. Release 0.3 turns to the fast replica.

**Cause.** The fixed timeout that [lost the feed on a slow link](slow-link-keeps-a-replica-from-the-older-feed.md) was also what changed the source.

**Fix.** A slow source is kept only once the others have been tried.

- A replica whose file of the feed is 5 s late asks the other holders for it too, and takes the first copy. It goes on with that source, and asks the others again if a file takes twice as long.
- A backup gives up a reply after 5 s and turns to the next replica. That time doubles whenever all have had their turn. Such a call counts neither as an outage nor toward the ten starts.
- A retired replica that fetches the feed before a checkpoint had the same mistake, which we found by reading. It now leaves its first source as it does for the checkpoint.

We weighed leaving only the first source, as a joiner does for the log. That stays with the slowest link if it comes second. A node cannot use the backup's rule, since a call that it gives up
still runs to its end, and would take the link from the next try. A backup cannot use the node's, since the parts of a checkpoint differ between replicas.

**Tests.** `backup_stays_with_a_slow_replica.py` now takes 5 s, and `joiner_stays_with_a_slow_source_of_the_feed.py` 8 s. Both depend on speed, so CI has `a_slow_source_is_left_for_the_fastest`,
`a_slow_source_loses_no_time_to_others_that_are_no_better`, `a_slow_replica_is_left_for_a_fast_one` and `if_every_replica_is_slow_the_faster_one_gets_the_time_that_it_needs`.
The retired replica's case has no test of its own, and the simulator has no replies that come slowly.

**Cost.** If the slow link is the node's own, it carries one file once for each holder. If every link is slow, a backup wastes a few replies' time once.
A backup that has settled on a slow replica while the fast one was down does not look for that again.
