# A replaced replica erased the last copy of the feed

Severity: lost data. Status: fixed.

**How it showed.** Two replicas were each down until they had been replaced, one after the other. No disk was harmed, 1,000 of 200,000 changes were left, and `wait` exited with 0.
Two disk losses in turn lost 70%, with the shard shown as whole in between.

**Cause.** A new replica is a member once it has the accounts, and fetches the feed slowly afterward. Erasing and `status` looked only at the members, and members asked only each other for the feed.

**Fix.** Replicas ask each other for the exact ranges of their feeds. A member fetches what it lacks from any replica that it hears, and is *short* until it has that, which `status`, `wait` and an alert show.
A replica that has lost its place serves its feed, and erases it only when members on `min_copies` machines cover it. `wait`, `move` and `replica remove` compare those ranges too.

**Tests.** The scenario `displaced-replica-erases-the-last-feed`, the unit tests of `types/src/feed/ranges.rs`, and `a_new_disk_is_reported_as_short_until_it_has_the_feed`.
That test at first slowed the copy by changing a line that its cluster file did not have, and so raced with the fetch.

**Cost.** One call to each other replica every second. A replaced replica keeps its memory and disk for as long as the fetch takes, and cannot replace one of another shard meanwhile. It can be a witness.

**A holder that is down** was at first forgotten in two ways, and the shard was then shown as whole. A member that restarted knew nothing of it. And a holder that crashed was taken to have erased its folder, because
its process's resting witness counts as alive for longer than its replica. A member that lacks changes is now short until it has heard from each of the shard's own nodes and spares, and only a witness that speaks after its replica
has fallen silent shows that the folder is gone. So a member of a cluster whose feed was turned on late, or is truly lost, calls itself short if it starts while one of those is down. The scenario is `restarted-member-forgets-who-has-the-feed`.

**What is left.** See [silent-holder-is-another-shards-node](silent-holder-is-another-shards-node.md).
