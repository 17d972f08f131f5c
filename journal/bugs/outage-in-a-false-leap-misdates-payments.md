# An outage that ends a false leap moves the leap's payments to a later day

Severity: wrong answer. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of [the calendar](../decisions/calendar.md), on real processes. That decision had noted it as a limit, but the manual promised otherwise.

**How it showed.** At 23:00 every wall clock leapt eight days ahead, and 200 were paid. Every machine was then down for two hours, and came back with the right time.
The settlement query gave 0 for that day and 200 for the next, with no error. Balances were right, and the payment was settled once.

**Cause.** The leap and the outage make one gap, as ledger time never meets the wall clocks between them. The archive keeps one jump for each gap, and `settled_at` adds it to every record whose `wall` is far enough ahead.
So records from before the outage are dated as if they came after it.

**Fix.** True time can run away from ledger time only while a shard stands still, which shows as a change of epoch. So the archive now notes each such change within a gap at which the wall clocks moved, and gives the records before it only their share of the jump.
If the clocks came back there, that is the lead with which the gap opened, or nothing if the jump does not bear that lead out. If they went on, it is the jump less that outage.
The parts are told apart by slots, which all shards share, as their ledger times may differ by seconds.

A leap that is smaller than the outage which ends it is still taken for true, and dates its records by `wall`. The clocks then never come back, and nothing tells it from two outages.

**Test.** `time/outage_in_a_false_leap_misdates_its_payments.py`, and seven orders of a leap and an outage in `crates/ledger/tests/ledger/clocks`.
