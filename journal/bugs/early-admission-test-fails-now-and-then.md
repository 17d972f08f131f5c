# A test of the older feed sets its stage by a race

Severity: tests. Status: fixed in part. Date: 2027-01-09.

**Who found it.** A run of all cluster tests on an overloaded host.

**How it showed.** `a_replaced_node_is_not_moved_while_the_members_fetch_its_feed` waited in vain for a member that lacks the older feed.

**Cause.** A recruit is now admitted without that feed only if its shard cannot serve meanwhile. The test restarted the only replica for that, but the recruit must have caught up,
and its word must arrive within the few milliseconds of the restart. Otherwise it rightly fetches the feed first.

**Fix.** The test waits until the recruit has caught up, and sets its stage again, up to five times, if the recruit was admitted with the feed. What it then demands is unchanged.
Three ways to a lasting stage failed: leaving the replica down, `min_copies = 1`, and a witness's folder that cannot be opened. None reached the test's end in the time that we gave it.

**Tests.** That test passed eight runs of eight, each within the time of one attempt. It still fails if five attempts in a row miss the stage.

**Cost.** None.
