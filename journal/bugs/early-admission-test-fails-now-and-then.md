# A test of the older feed sets its stage by a race

Severity: tests. Status: fixed. Date: 2027-01-09.

**Who found it.** A run of all cluster tests on an overloaded host.

**How it showed.** `a_replaced_node_is_not_moved_while_the_members_fetch_its_feed` waited in vain for a member that lacks the older feed.

**Cause.** A recruit is now admitted without that feed only if its shard cannot serve meanwhile. The test restarted the only replica for that, but the recruit must have caught up,
and its word must arrive within the few milliseconds of the restart. Otherwise it rightly fetches the feed first.

Four more tests needed a new disk to go on lacking the feed. They had about 8 s for that, and not the minute that their comment said, since a recovering replica had come to fetch at the full rate.

**Fix.** A recruit need not wait for what an archive has. So the test now archives the feed first, and restarts nothing. All five tests make their long feed mostly of reads, which leave no IDs.
The ledger is then small enough to copy at 1 KiB a second, and at that rate the feed takes about ten minutes.

**What failed.** The first fix set the stage again, up to five times. Three ways to a lasting stage never reached the test's end: leaving the replica down, `min_copies = 1`, and a witness's folder that cannot be opened.
A lower rate alone would not do, as 30,000 payments make 490 KiB of checkpoint and less than 768 KiB of feed.

**Tests.** Each of the five passed eight runs of eight on an overloaded host. They also pass with a sleep of 150 s put where they used to race.

**Cost.** Each test takes 10 s or more to make its feed. This one no longer reaches an admission during a restart of the only replica.
