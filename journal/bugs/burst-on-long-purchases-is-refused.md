# An idle shard refused a small burst of events for long purchases

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [the bound on reading records](cheap-requests-read-long-records.md), which caused it.

**How it showed.** Of one batch of 300 increments, for purchases with nine events each, 172 were `overloaded`. Release 0.3 took them all. A batch of 500 captures of one hold was refused in part too.

**Cause.** A record of nine events was charged as much as one of 64, and the bucket had room for 128, which is less than a batch.

**Fix.** The charge follows the record's length, in steps of eight. That alone would not have let the 500 captures through, so the bucket now has room for 1,024 of the longest records. It fills as fast as before.
A record is measured only once its request is taken, as a flood consists of refusals.

Those were too dear already. On a very busy host, the flood of 300,000 plain requests left 1 of another holder's 600 payments unknown before this change, and 9 after it. A plain request now finds the bucket empty without a second search.

**Tests.** `a_record_is_charged_by_its_length_and_an_idle_shard_takes_a_whole_batch_about_any`, `edge/small_burst_on_long_purchases_is_overloaded.py` and `purchases/one_hold_with_many_captures_stops_exceptions_and_clear.py`.

**Cost.** A burst can delay a shard's other answers by about 50 ms, and not 6 ms, going by 50 µs for each record. A request about a long record takes up to six more searches.
