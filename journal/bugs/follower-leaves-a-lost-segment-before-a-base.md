# The follower does not fetch a lost segment that lies before a base

Severity: lost data. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of that day's fixes, on real processes.

**How it showed.** A segment was deleted after a later base had been copied. The follower logged that, and the moments up to the base stayed lost, although the nodes still had that log.

**Cause.** It fetched again only by resuming its log at a hole, and only if the hole cut off the log's end.

**Fix.** The follower asks the nodes for the entries of each damaged segment, and writes the file again if it comes out with the checksum in its name (`keeper/mending.rs`). So it cannot join two histories.
A new volume for the hole would have broken the rule that a shard's last volume has the end of its log.

**Test.** `backup/follower_does_not_fetch_a_lost_segment_that_lies_before_a_base.py`.

**Limit.** The follower must know the file's name. It does not for one that was deleted from a closed volume, or while no follower ran. If a base follows such a hole, it is only reported.
