# `recover accept-time` reported success while a shard was down

Severity: false report. Status: fixed. Date: 2027-01-10.

**Who found it.** [An independent test of time](../runs/check-of-time.md), on real processes.

**How it showed.** On an overloaded machine the command said that ledger time follows the clocks, and exited with 0. One shard was still ten minutes behind. The same happens whenever a shard returns from an outage later than the others.

**Cause.** The command waited until no process that answered had a gap. A shard that did not answer thus passed.

**Fix.** It waits until every shard that the voters know has a serving replica and no gap. Otherwise it names the shard and fails, and can be repeated.

**Test.** `time/accept_time_overlooks_a_shard_that_is_down.py`.
