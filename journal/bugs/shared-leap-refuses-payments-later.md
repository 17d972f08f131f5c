# A false leap that the gateways share refuses payments when its time comes

Severity: stall. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of [the calendar](../decisions/calendar.md), on real processes. That decision had accepted it as a cost, but the manual promised that no leap stops a shard.

**How it showed.** Every clock leapt an hour ahead for 30 s, the gateways' too, under a load that filled `id_memory`. They were set right long before ledger time would have followed.
An hour later, with every clock right, 107 of 166 new payments in those 30 s were `too_old`.
In about half of the runs, requests were already `overloaded` 18 s before that time. The leap's last IDs still fill the table, and cannot be forgotten once the wall clocks are within a minute of them.

**Cause.** To go on serving in a gap, the table forgets IDs that are far beyond ledger time, and keeps their range as a hole. After an outage ledger time jumps over the hole. After a false leap it runs through it, and every new ID falls into it.
`status` names the hole beforehand, but no command removes it.

**Fix.** None was tried. Refusing requests during the gap instead would stop a busy shard after every long outage. An archive that has the whole leap knows which IDs were used, so late requests could be decided in a hole.

**Test.** `time/gateways_that_share_a_leap_stop_payments_later.py` is expected to fail.
