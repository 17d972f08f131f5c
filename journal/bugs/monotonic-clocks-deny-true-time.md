# Monotonic clocks denied time that had truly passed

Severity: stall. Status: fixed. Date: 2027-01-09.

An independent test of [the fix for short leaps](short-leap-of-every-wall-clock.md) found three ways in which it stopped a shard for five minutes, where 0.3 serves.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The shard's hosts were suspended, and the voters ran on. | Only the simulator's voters told their monotonic clocks. | Real ones do too. |
| After a power cut the replicas booted an hour behind, and were then set right. | The count began on clocks that the log showed to be wrong. | It begins only when neither the log nor any wall clock is over 10 s ahead. That also covers clocks which go on from where they stopped. |
| Every wall clock was 20 s behind for 14 s. | A wall clock capped the count, and the time that had been seen was forgotten. | A wall clock that is behind limits only the count's pace. |

The last rule also closes a lead of that test: beside a wall clock that was far behind, the count gained 22 minutes a day, and would have borne out a false leap of that size.

**Why the simulator missed them.** Its voters filled in their clocks by code of their own, and no scenario staged the other two. Its operator confirms the time only in runs in which ledger time has already leapt.

**Three tests failed after that fix.** `no_request_is_decided_at_the_time_before_an_outage` was right, and passes unchanged with these fixes and [shared counts](one-restart-carries-a-leap.md).
`clock-set-back-behind-closed-slots` had lost its stage, as a step of an hour now closes no slot. It steps 9 s. In `survivor-wakes-beside-the-arbiter` no clock that is left has seen the outage, so the operator now confirms the time. Both still fail with their planted bugs.

**Tests.** The scenarios `rule-5-replicas-boot-with-old-clocks` and `rule-5-every-clock-is-set-back-and-right-again`, the tests of `clock/elapsed.rs`, and `a_reply_tells_the_monotonic_clock_of_this_life`.
In `testing/regressions` are `running_voters_bear_out_no_suspension.py`, `replicas_that_boot_with_old_clocks_deny_the_outage.py` and `clocks_set_right_after_a_step_back_stop_the_shard.py`.

**Cost.** None on a request's path. If all of a shard's processes start while one wall clock is far ahead, they deny no leap until that clock has been right. A return to a time that all clocks had been believed to show is followed at once, even if that time was wrong.
Clocks that have all been behind for over 11 hours make a leap when they are set right.

**What is left.** Seed 7200000185 of the simulator fails to make progress within 20 s. Its cluster starts with most clocks 97 s behind, and all members deny their correction. Such a step waits for five minutes or for `recover accept-time`. It is [an open bug](cluster-starts-with-old-clocks.md).
