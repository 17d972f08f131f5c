# Spares whose replays differ are recruited again and again

Severity: needless failover. Status: open. Date: 2027-01-09.

**Who found it.** An independent test of [the fix for a recruit whose replay differs](diverged-recruit-stops-its-shard.md).

**How it showed.** A recruit said that it had caught up 17 ms before its replay differed. It was admitted, and then evicted. With more spares, each was recruited and fell silent in turn,
and the silent ones were recruited again. The shard serves meanwhile, but keeps changing its epoch until an operator acts.

**Cause.** A recruit is ready by its log, before it has replayed all of it. A replica whose replay differs sends nothing more, but that does not keep its spare from being chosen again.

**Fix.** None has been tried.

**Tests.** The scenario `silent-spares-are-recruited-again` is expected to fail. The brief admission has no test yet.

**Cost.** None.
