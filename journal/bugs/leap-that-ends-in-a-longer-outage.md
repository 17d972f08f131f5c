# A false leap that ends in a longer outage is taken for true

Severity: wrong answer. Status: open. Date: 2027-01-10.

**Who found it.** The design of [the calendar](../decisions/calendar.md), which noted it as a limit.

**How it showed.** At 23:30 every wall clock leaps an hour ahead, and 200 are paid. Every machine is then down for two hours, and returns with the right time. The query settles the 200 on the next day.

**Cause.** The log is the same as in another story. There the clocks had been an hour slow and were set right, the payment was truly made at 00:30, and the outage lasted one hour. No machine ran through the outage to measure it.

**What we considered.** Believing no step that comes without an outage would date this story rightly and the other wrongly, and clocks that are set right are the commoner of the two. Refusing would close no day after either until a person has said which it was, and no command takes that word.
So no rule on the log alone can mend it. It needs that command, or a clock from outside the cluster.

**Test.** `time/leap_that_ends_in_a_longer_outage_misdates_its_payments.py`, which is expected to fail.
