# Expired holds had a new one declined as `ledger_full`

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of full memory.

**How it showed.** Seven seconds after all 18,476 holds of a quiet shard had expired, a new hold was declined for good.

**Cause.** An entry swept 64 expired holds away, and a new hold one more. With the reserve in use, the count was further than that beyond the limit. Openings, profiles and controls swept none.

**Fix.** Under rules 9, a request that lacks room sweeps until it has some. An entry may sweep 4,096 holds that way. If that is not enough, the request is refused as `overloaded`, which is not remembered, and its retry goes on with the sweep.

| Option | Why not |
| --- | --- |
| Sweep without a bound | A reserve can have millions of holds, and the shard would stand still meanwhile. |
| Give each expired hold's place to the next request | The holder who has filled the memory would take over the others' reserve. |

**Cost.** Such an entry takes longer, which was not timed.

**Test.** `no_hold_is_declined_for_the_sake_of_expired_ones` in `crates/ledger/tests/ledger/mended_rules.rs`. On real processes: `testing/regressions/storage/expired_holds_decline_as_ledger_full.py`.
