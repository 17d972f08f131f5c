# How long are the send windows, and how soon do they change?

**Answer.** They stay at 4 ms at most. A surge gets a period that is sure to be enough within 3 ms, and only a second of calm shortens it.
**Date:** 2027-01-08. **Status:** stands.

[The raw results](../data/packets/README.md) have the commits and commands. Each range covers three runs.

## The length

The routers' cost follows the messages, and the period is the only thing that lowers their number. On 32 virtual cores that ran nothing else, with 2,000 gateways:

| Option | Routers' cores | p50 ms | p99 ms |
| --- | --- | --- | --- |
| **4 ms** | 4.3 to 4.5 | 4.6 to 4.8 | 7.9 to 9.5 |
| 5 ms | 3.8 to 3.9 | 5.1 to 5.3 | 9.2 to 10.5 |
| 4 ms, with every window 0.4 to 0.6 ms before the core takes requests | 4.2 to 4.6 | 4.8 to 5.0 | 8.0 to 10.9 |

Half a core is not worth the last of the slack under 10 ms. An operator who prefers the cores can set `longest_send_window_micros`.

We expected aligned windows ([trials.patch](../data/packets/trials.patch)) to save part of the half slot for which a message waits to be read. They saved nothing. A gateway counts its window from when
it hears of it, and is a little late both in hearing and in sending, so we suppose that many messages just missed their read.

## A step up from a lull

A quiet router has no windows. When the load returned, it watched for 25 ms, chose a period of 0.25 ms, and needed further rounds of 25 ms to reach 4 ms. Meanwhile every gateway sent at once.

It now looks every millisecond. If three looks in a row are half over the budget, it takes the period that would keep to the budget even if every connection used every window. One look would
mistake the backlog of a short pause for a surge. Standbys count as connections, so the period may be twice too long for the first second.

On 12 cores of a shared and busy machine, from 20,000 requests a second to a million, the p99 of the next 2 s was 15.2 to 17.3 ms before and 11.5 to 16.9 after. The later build has other changes too,
and that machine's steady p99 was often as high, so this does not show how much is gained. **A step still costs a write to every gateway's stream, and we have not seen it stay within 10 ms.**
Keeping windows whenever many gateways are connected would remove the step altogether, but would add 2 ms to a quiet cluster's median of 1.8. We did not build that.
