# An outage that ends a false leap moves the leap's payments to a later day

Severity: wrong answer. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of [the calendar](../decisions/calendar.md), on real processes. That decision had noted it as a limit, but the manual promised otherwise.

**How it showed.** At 23:00 every wall clock leapt eight days ahead, and 200 were paid. Every machine was then down for two hours, and came back with the right time.
The settlement query gave 0 for that day and 200 for the next, with no error. Balances were right, and the payment was settled once.

**Cause.** The leap and the outage make one gap, as ledger time never meets the wall clocks between them. The archive keeps one jump for each gap, and `settled_at` adds it to every record whose `wall` is far enough ahead.
So records from before the outage are dated as if they came after it.

**Fix.** None was tried. The clocks alone cannot tell this from an outage that is followed by a leap, whose records the rule dates rightly. The archive would have to know where in the gap the shard stood still, and keep a jump for each part.

**Test.** `time/outage_in_a_false_leap_misdates_its_payments.py` is expected to fail.
