# Spares whose replays differ are recruited again and again

Severity: needless failover. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [the fix for a recruit whose replay differs](diverged-recruit-stops-its-shard.md).

**How it showed.** A recruit said that it had caught up 17 ms before its replay differed. It was admitted, and then evicted. With more spares, each was recruited and fell silent in turn,
and the silent ones were recruited again. The shard serves meanwhile, but keeps changing its epoch until an operator acts.

**Cause.** A recruit is ready by its log, before it has replayed all of it. A replica whose replay differs sends nothing more, but that does not keep its spare from being chosen again.

**Fix.** A joiner is ready only once it has replayed all that it fetched to catch up. A spare whose replica has fallen silent no longer offers to replace one, until it restarts.

Such a replica also showed as `diverged`, so the alert and the status page said that the replicas disagree and that the shard had stopped. It now has a state of its own, `replay_differs`,
with the alert `ClockworkReplayDiffers`.

**Tests.** The scenarios `silent-spares-are-recruited-again` and `recruit-whose-replay-differs-is-admitted`, and `status_names_the_differing_replay_of_a_spare_that_is_also_the_witness`.
The first needed a larger witness, as a full one changed the epoch for a sound reason. The second at first passed without the fix, as its replay differed in its very first entries.

**Cost.** A joiner applies up to 256 KiB more before it is first ready. One that differs only in an entry from after it caught up can still be admitted, like any member that goes wrong later.
