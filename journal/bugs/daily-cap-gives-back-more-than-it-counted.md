# A purchase took more off the daily count than it had added

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of purchases.

**How it showed.** 1,500 were approved under a daily cap of 1,000. A sale of 1,000 had an advice of 1,500 and then a row of 1,000, which took 500 off the count. Or a closed hold's purchase had an advice and its reversal,
which took the hold off a second time. Reading the code gave a third way: closing a hold took off what only an advice had held.

**Cause.** Any fall of a step counted as a fall of its approval. And a hold's closing or expiry changed the count without leaving a fact, so the record still had that amount.

**Fix.** Under rules 9, `cards/src/daily_count.rs` takes off only a step's fall below what was approved. The next event's fact writes off what has left the count without one. A hold gives back no more than was counted and is not yet posted.

**Rejected.** A fact for the closing itself would need a new field in records, feeds and late requests, and an expiry has no request to carry it.

**Cost.** None. Until the upgrade is finalized, the count is as before.

**Test.** The three tests about the daily count in `crates/ledger/tests/ledger/mended_rules.rs`, which also pin the wrong count under rules 8. On real processes: `testing/regressions/purchases/daily_cap_gives_back_more_than_it_counted.py`.
