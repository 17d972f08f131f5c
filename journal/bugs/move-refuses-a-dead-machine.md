# `move` refused to replace a dead machine, though no change was missing

Severity: stall. Status: fixed.

**How it showed.** A tester of the operator's tools found it on real processes. The [fix that keeps the last older feed](changes-give-up-the-last-older-feed.md) caused it, and no release had it.
The feed had been turned on late, or `feed_bytes` had been raised, so no replica had the first changes and each had space for them.

- r0s0 died, and spare0 replaced it and fetched all the feed. `move r0s0` was refused every time, as "spare0 has yet to fetch the older feed".
- Only another spare was down. `move r0s0` handed over, drained r0s0, and then failed in the same way.

**Cause.** A member that lacks changes is short until it has heard every process that may have them. The commands saw only that one bit. They refused if any member was short, even for want of
a process that was not leaving, or of one with which another member had compared its feed.

**Fix.** A member's status says why it is short: it has yet to fetch from a replica that it has heard, or it has never heard certain processes, which it lists.
`move` and `replica remove` refuse while any member fetches, or if every member lists a process that is to go. One member that has compared is enough, as it has all that the disk had, and the others have all that it has.
`drain` and `restart` likewise ignore the processes that they do not stop.

**Tests.** `a_dead_node_is_moved_once_any_member_knows_that_it_has_no_more_of_the_feed` and `a_spare_that_is_down_does_not_keep_a_sound_node_from_being_moved`.
`a_dead_node_is_not_moved_if_no_member_has_compared_feeds_with_it` shows that the refusal stays where nobody knows.

**Cost.** Two more fields in a node's status, within net version 13. If every member of such a shard has restarted since the machine died, its move takes `--lose-older-feed`.
The new member says that it is short until the moved process runs again.
