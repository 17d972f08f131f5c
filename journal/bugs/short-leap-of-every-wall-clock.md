# A short leap of every wall clock expired holds, and stopped the shard for days

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

An independent test of the stated limits found it. All wall clocks were eight days ahead for 3 s, as one bad time server can make them. A hold of seven days expired, and its money was spent. Once the clocks were right the shard decided nothing, since ledger time never goes back.
Seed 7100330 of the simulator met the same leap when the only right clock, a voter's, fell silent.

**Cause.** Rule 5 let only a wall clock contradict a leap. Monotonic clocks had no say, because a suspended machine's stands still.

**Fix.** Monotonic clocks cannot forbid a leap, but they can put it off. Each node counts how much time its own, its peers' and the voters' have seen pass. If none has seen the leap, the shard refuses requests. It follows the leap after 5 minutes, or after `clockwork recover accept-time`.
One clock that has seen the time pass is enough, so a suspended replica is not held up while any voter or standby ran on.

**Rejected.**

- Going by the node's own monotonic clock alone. Every suspension of a lone replica would cost 5 minutes.
- Serving on by the monotonic clocks meanwhile. After a suspension of all hosts, expired holds would still count, and new IDs would be refused as the future's.
- Never following by itself. A cluster whose slow clocks are set right would stay down until somebody came.

**Tests.** The scenarios `rule-5-short-leap-of-every-clock-moves-nothing` and `rule-5-lasting-leap-of-every-clock-is-followed`, `testing/regressions/known/bad_time_server_expires_holds_and_stops_the_shard.py`, and `operator_confirms_a_leap_of_every_clock.py` beside it.

**Cost.** A true step of all clocks by over 10 s, or a hypervisor's suspension of all hosts, refuses requests for 5 minutes or until the command. A voter's reply has one more field, which older releases skip. A voter of 0.3 does not send it, and so bears nothing out.

## Members that all started during the leap

**Who found it.** An independent test of the fix above.

**How it showed.** Both replicas and the spare restarted during the leap, while the voters ran on. The held money was spent, and the shard then decided nothing.

**Cause.** Only nodes counted. A voter told its monotonic clock, which means nothing to a node that has not heard it before.

**Fix.** Each voter counts by its own clocks, and tells that count for 5 minutes after its wall clock has leapt. A node that has no count makes no leap while half or more of the voters deny one.
It does not take their count over, so its wait ends with theirs. A peer's count or the log can overrule them, and so can a voter that has run through that time.
The first version lacked the last of those, and seed 29 of `long-outage` stalled on three suspended voters of five.

**Rejected.**

- Letting one voter deny. One clock that is set right would then delay every cold start in the next 5 minutes.
- Letting voters that have run for 5 minutes bear a time out. It was built, and its scenario passed without it: a standby that had heard those voters before counts by them already.

**Tests.** The scenario `rule-5-every-node-restarts-during-a-leap`, the model `leaps.rs`, and `time/members_that_start_during_a_leap_follow_it.py`.

**Cost.** A cold start within 5 minutes of a true step of most voters' clocks waits for the rest of that time, or for `recover accept-time`.

## What is left

If every member and most voters start during the leap, and no standby denies it yet, the shard follows it. Their clocks and disks then show just what they would after a true outage, from which the shard must resume by itself. So no rule can tell the two apart.

**Fixed at the root.** Since version 17, [slots no longer tell the date](../decisions/slots-and-the-calendar.md). The shard serves through the leap, whoever restarts, and ledger time follows it only after half its size. The scenario `rule-5-every-process-restarts-during-a-leap` and the script `time/every_process_restarts_during_a_leap.py` hold. A cluster keeps the old behaviour until its upgrade is finalized.
