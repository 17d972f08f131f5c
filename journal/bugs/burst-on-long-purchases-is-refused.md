# An idle shard refuses a small burst of events for long purchases

Severity: stall. Status: open. Date: 2027-01-09.

**Who found it.** An independent test of [the bound on reading records](cheap-requests-read-long-records.md), which caused it.

**How it showed.** Of one batch of 300 increments, for purchases with nine events each, 172 were `overloaded`. Release 0.3 took them all.

**Cause.** A record of nine events is charged as much as one of 64, and the bucket has room for 128.

**Fix.** None has been tried. The charge should follow the record's length. The bound stays meanwhile, since a refusal has no effect and can be retried, while
without it one key stops a shard.

**Tests.** `found/small_burst_on_long_purchases_is_overloaded.py` is expected to fail.

**Cost.** None.
