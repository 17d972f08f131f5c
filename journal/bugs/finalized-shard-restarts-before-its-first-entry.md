# A finalized shard that restarts before its first entry can wait five minutes

Severity: stall. Status: fixed. Date: 2027-01-10.

**Who found it.** The simulator, with seed 64302460 at c5f533d6. The seed fails at bcd526af too.

**How it showed.** The only voter's wall clock went back by 23 s while a shard of version 16 was down. The upgrade was finalized, and later the clock was set right. The shard then began an epoch of version 17,
but refused every request, as "every monotonic clock is 23 s behind". All clocks were right by then. The check gave up after 60 s, and is right: no step of the clocks may stop a finalized cluster.

**Cause.** This is what remains of [a bug that release 0.4 lists as open](voters-deny-their-own-correction.md). A voter whose clock goes back beyond its start counts afresh, and takes its correction for a leap.
Replicas that have all just started believe that count, unless their log is over 12 s beyond it. So the step need not be of 10 to 12 s, as we had thought: a larger one does it too, once the shard has been down for its size less 12 s. In the seed the log was about 11 s beyond the count.

Version 17 has no such denial. But a calendar begins at the slot of its first entry, so since 09fbd010 [that entry is held to the old limit](../decisions/slots-and-the-calendar.md#the-upgrade) (`Node::has_dated_slots`). The entry that would end the old rules thus waits for them.
`upgrade --finalize` refuses while clocks are in dispute, but here the dispute begins later. A shard that serves logs the entry as soon as it hears of the finalizing, and is then safe for good.

These variants of the scenario ran with four seeds each.

| Variant | Result |
| --- | --- |
| As written, but idle | No payment is decided within 280 s, and one is within 310 s. |
| With `recover accept-time` | It serves. |
| The shard runs for 1 s after finalizing | It serves. |
| No clock is stepped | It serves. |
| The voters are set right at once, and the outage lasts 2 s | It serves, as the log refutes the count. |
| A like script that never finalizes | It stalls, as the manual says that it may. |
| The same in a cluster that began with version 17 | It serves. |

An independent test on real processes later reached the same stall with no restart, by a leap of all clocks in the moment of finalizing.

**Fix.** To drop the denial for that entry would be short, but a false leap during the restart would then become ledger time at once, and expire holds. So the calendar begins at the last dated entry, and the rest is a gap.
We expected that to need a new rule of the ledger. It needs none: a calendar begins at the time of the first slot that has clocks, and a sequencer may frame any slot that it has not closed. So a shard without a calendar frames the first slot of its epoch, with no commands. Release 0.5 replays that alike.

No shard serves under version 16 any more, and this entry was the last use of the old rules. `clock/dated`, the voters' counts and their model are gone.

**Tests.** `time/leap_as_an_upgrade_is_finalized_stops_every_shard.py` migrates a cluster of release 0.4 into a leap. The scenario `finalized-shard-restarts-before-its-first-entry` remains, for the upgrade from 0.5.

**Cost.** The time from a migrated shard's last entry to its start is an outage. Holds wait for half of it, unless the operator runs `recover accept-time`.
