# No day closes after a restore that undoes a leap

Severity: stall. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test on real processes.

**How it showed.** Ledger time followed a false leap of 30 days, and a backup from before it was restored, as the runbook says. `complete_before_micros` then stayed at the leap.

**Cause.** No day closes within a gap, and the lost history's gap of 30 days stayed in the manifest.

**Fix.** A gap cannot reach beyond the latest time of any shard, so each commit cuts off what does. That also mends an archive in which release 0.5 has left such a gap. Each shard's own gaps go with their slots.

**Test.** `time/no_day_closes_after_a_restore_that_undoes_a_leap.py`.
