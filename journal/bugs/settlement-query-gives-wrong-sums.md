# The settlement query gave wrong sums without a word

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Found by** three independent tests: `archive/settlement_query_adds_yen_to_euros.py`, `known/query_silently_misses_a_shard.py` and `leads/expire_takes_a_kept_days_takings_from_their_merchant.py`, in `testing/regressions/`.

**How it showed.** The guide's query added 50,000 yen to 1,000 euro cents, gave 290 for 400 while one shard lagged, and after `archive expire` moved 4,700 from a merchant to null.

**Cause.** It took what it could not see for nothing. A record has only the currency that its request named. The files did not say how far each shard reached, nor where they began.

**Fix.** Archivers and `expire` write `_coverage.json`, after the files that it speaks of. The query reads it first, in a statement of its own, since DuckDB lists the files before it reads any. It sums only up to the time that every shard has reached, and fails
if the days that were asked for are not covered. It takes the currency from the account, and fails if that, or a purchase's merchant, may have expired.

**Rejected.** Leaving a notice while a shard lags would also stop a user's own queries, which read no coverage. But one shard that is down would then fail every query of every day, and the files are promised to be readable at any moment.
Holding the other shards' files back would give a stale sum just as silently. Having `expire` keep each purchase's merchant would keep what the operator asked to remove.

**Test.** `testing/end_to_end/test_settlement.py`, and `queries_are_told_how_far_every_shard_is_published_and_which_lags`. The script about the lagging shard had a query of its own, and now runs the guide's.

**Cost.** The query needs DuckDB 1.1, and an archiver of this release to have run once. A query that does not read the coverage still sees only a beginning of each shard's feed. At most one more small write a second.
