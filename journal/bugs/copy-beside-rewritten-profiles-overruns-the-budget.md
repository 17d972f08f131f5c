# A copy beside rewritten profiles overruns the source's disk budget

Severity: overrun of the disk. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of the protocol under faults, on real processes.

**How it showed.** A nearly full shard had the smallest budget for its log, and its profiles were being rewritten. While a blank replica copied it slowly, the source's files reached 107 to 109 MiB, under a `disk_budget` of 105 MiB.

**Cause.** Of the pinned checkpoints, `recovery/join/source.rs` holds only those that are left to a witness to the budget. Compaction replaces about four times what was logged, so one lap of the log keeps too many old parts.

**Proposed fix, untried.** Hold every pinned checkpoint to the budget.

**Tests.** `limits/copy_beside_rewritten_profiles_overruns_the_disk_budget.py` is expected to fail.
