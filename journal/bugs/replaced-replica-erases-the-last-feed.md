# A replaced replica erased the last copy of the feed

Severity: lost data. Status: fixed.

**How it showed.** Two replicas were each down until they had been replaced, one after the other. No disk was harmed, 1,000 of 200,000 changes were left, and `wait` exited with 0.
Two disk losses in turn lost 70%, with the shard shown as whole in between.

**Cause.** A new replica is a member once it has the accounts, and fetches the feed slowly afterward. Erasing and `status` looked only at the members, and members asked only each other for the feed.

**Fix.** Replicas ask each other for the exact ranges of their feeds. A member fetches what it lacks from any replica that it hears, and is *short* until it has that, which `status`, `wait` and an alert show.
A replica that has lost its place serves its feed, and erases it only when members on `min_copies` machines cover it. `wait`, `move` and `replica remove` compare those ranges too.

**Tests.** The scenario `displaced-replica-erases-the-last-feed`, the unit tests of `types/src/feed/ranges.rs`, and `a_new_disk_is_reported_as_short_until_it_has_the_feed`.

**Cost.** One call to each other replica every second. A replaced replica keeps its memory and disk for as long as the fetch takes, and cannot replace one of another shard meanwhile. It can be a witness.

**What is left.** What a silent replica has is only remembered in memory. A member that restarts while the only holder is down does not call itself short until it hears that holder, which still erases nothing.
