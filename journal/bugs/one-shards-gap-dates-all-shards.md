# One shard's outage, or a restore's, dates other records

Severity: wrong answer. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test on real processes.

**How it showed.** The settlement query put payments on the wrong day with no error, in two ways.

- Every machine was down twice, with right clocks, and one shard returned 15 s before the other. Its payment at 00:30 was settled on the day before.
- A backup from within a leap of a few seconds was restored three hours later. The leap's payment moved from a closed day to the next.

**Cause.** The archive kept one list of gaps for all shards and all histories, by ledger time. The later shard's outage was taken off the jump of every record before its slot. And the restored cluster lived through the leap's ledger times again, so its gap was joined to the leap's, and lent it its jump.

**Fix.** Each shard's gap is kept by itself, and names its records by slots. A restore or a loss cuts it at the last slot that counts, and is an outage there. [The decision](../decisions/gaps-of-each-shard.md) has the rule.

**Test.** `time/shard_that_returns_first_settles_on_the_wrong_day.py`, `time/restore_moves_a_leaps_payments_to_another_day.py`, and the stories in `crates/types/src/feed/shard_gaps/tests.rs`.

**Cost.** The manifest has about 250 bytes for each shard's gap, and the query has changed. Gaps that release 0.5 has archived keep its dates.
