# One restart during a leap of all wall clocks carried ledger time along

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

An independent test of [the fix for short leaps](short-leap-of-every-wall-clock.md) found it. Every wall clock was eight days ahead for 8 s, and one replica restarted meanwhile, or a spare replaced it. The log then ended eight days ahead, so holds expired and the shard stopped.

**Cause.** Each node counted alone. The new one had seen nothing, and began its count at the leapt time. It evicted the replica that denied the leap, for holding up slots. The steady time could not warn it, as a heartbeat tells that only if it lags by under 26 s.

**Fix.** A node that denies a leap tells its count in its heartbeats, and a node that has no count takes that one. Its peers answer with theirs, so what bears a leap out for one node does so for all, and a newcomer does not wait five minutes of its own.

**Rejected.**

- A new field in the heartbeat. It could be used only in a finalized cluster. The count takes the place of the slot clock, in a form that 0.2 and 0.3 pass over.
- Having a joiner count from the last entry. An idle shard logs nothing, so every join would look like a leap.
- Always taking the furthest count that is told. Readings are old when they come, so counts that feed each other would run away.

**Tests.** The scenario `rule-5-replica-restarts-during-a-leap`, and `testing/regressions/time/one_restart_during_a_leap_stops_the_shard_for_days.py`.

**Cost.** None on a request's path. Two nodes do not steer by each other while one of them denies a leap.

A node that hears no peer from before the leap [goes by the voters](short-leap-of-every-wall-clock.md#members-that-all-started-during-the-leap).
