# A false leap that the gateways share refuses payments when its time comes

Severity: stall. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of [the calendar](../decisions/calendar.md), on real processes. That decision had accepted it as a cost, but the manual promised that no leap stops a shard.

**How it showed.** Every clock leapt an hour ahead for 30 s, the gateways' too, under a load that filled `id_memory`. They were set right long before ledger time would have followed.
An hour later, with every clock right, 107 of 166 new payments in those 30 s were `too_old`.
In about half of the runs, requests were already `overloaded` 18 s before that time. The leap's last IDs still fill the table, and cannot be forgotten once the wall clocks are within a minute of them.

**Cause.** To go on serving in a gap, the table forgets IDs that are far beyond ledger time, and keeps their range as a hole. After an outage ledger time jumps over the hole. After a false leap it runs through it, and every new ID falls into it.
`status` names the hole beforehand, but no command removes it.

**Why no rule ends it.** Take a shard with M bits of state, whose gateways choose their IDs from their own clocks and 80 random bits. We want all three of these:

1. It serves while ledger time is behind, as after a true outage.
2. It applies an ID at most once, however late a copy of the request comes.
3. When the time of a false leap really comes, it decides new IDs of that time.

A false leap that every clock shares looks, while it lasts, exactly like an outage of every machine or a correction of old clocks. So by (1) the shard applies the leap's N IDs, and N grows with the leap's length, without bound.
Later a request comes with an ID of that time. In one history it is a late copy of one of the N, and in another it is new, with the same bytes. By (2) and (3) the state must tell the two apart.
So the state is a filter for a set of N random keys, with no false negatives. One that wrongly refuses a share e of new keys needs at least N log2(1/e) bits (Carter and others, *Exact and approximate membership testers*, 1978).
At least 2^(-M/N) of the new payments are therefore refused, and that goes to all of them as the leap lasts. No choice of what to forget, and no reading of any clock, changes it.

The IDs that are still in the table cause `overloaded` for the same reason. To forget them would only widen the hole.

**What could make it rarer.** None of these was built, and the figures are computed.

| Option | Verdict |
| --- | --- |
| Refuse during the gap once memory is full | It gives up (1), and stops a busy shard after every long outage, which is far commoner. |
| Keep a filter of the forgotten IDs in the spare memory | It is safe, and the best that can be done. An ID takes about 30 bytes, and a table that is sized for the peak has a tenth to spare. So even a perfect filter refuses 4% after a leap of five retry windows at the peak, and half after 24. It would serve through short leaps, such as the test's. But the table must then keep new IDs inside a hole, and the filter must be undone, checkpointed, split and restored, at every step of which a mistake applies a payment twice. |
| A bit in each account that had an ID forgotten | That is a poor filter. The busy accounts are those that come again. |
| Keep the forgotten IDs on disk | A disk is bounded too, and a leap of eight days may last four. Every payment of that time would wait for a read. |
| Decide late requests in a hole, by the archive | The archive is unbounded, so this escapes the proof. But every payment would need a look-up there, and only an edge asks it. |
| Have the gateway say that an ID is new, or take another after `too_old` | It escapes the proof by changing the gateways. Most IDs come from the caller or from a card network's message, so no library of ours knows that one is new. |

**Test.** `time/gateways_that_share_a_leap_stop_payments_later.py` is expected to fail.
