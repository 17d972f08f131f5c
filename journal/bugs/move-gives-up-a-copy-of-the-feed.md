# `move` gave up a copy of the feed

Severity: lost data. Status: fixed.

**How it showed.** In a scenario: a spare took over from a replica that was moved, the old disk was thrown away, and the other replica was destroyed. The older feed was gone.
And `move` took a node away that had lost its place, while the members were still fetching the feed from it.

**Cause.** A successor was ready once it had the accounts, so `move` drained the old replica with the feed on one other machine. The check of `move` asked only the shard's replicas what they have.

**Fix.** The successor of a member fetches the whole feed, at the whole of `copy_bytes_per_s`, before it is ready. No witness grows meanwhile. `move` and `replica remove` refuse a node that keeps its folder for the members,
unless `--lose-older-feed` is given.

**Tests.** The scenario `successor-lacks-the-older-feed`, and `a_replaced_node_is_not_moved_while_the_members_fetch_its_feed`.

**Cost.** `move` and `drain --hand-over` take longer by that fetch, and may need more `--seconds`.
