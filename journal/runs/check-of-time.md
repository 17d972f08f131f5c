# An independent test of slots and the calendar

Date: 2027-01-10. Real processes with libfaketime, on one busy machine. The builds were adfb9c5d, 90d13b26, and one with the fixes below.

A client of its own recorded about 1.4 million requests: payments, holds, reads, retries, reversals, and late ones through an edge with an archive. A checker of its own held them against the feed and the true time.

| Promise | Tried | Result |
| --- | --- | --- |
| An ID is applied at most once, and no answer is lost. | Everything below, also with a full `id_memory`, holes, and ledger time standing still. | Held. |
| No wall clock stops a shard. | One, most or all clocks set to between 1971 and 20 years ahead, with restarts and with dead voters. | Held up to the end of the certificates, which the guarantee now says. [A leap that the gateways share refuses payments later](../bugs/shared-leap-refuses-payments-later.md). |
| Positions follow real time across shards. | The same, and cold starts of three shards in random order. | Held. |
| Holds expire early only after half of a leap. | Leaps of 8 s to 8 days, and a staircase. | Held. |
| Holds expire at most 5 s late, unless most machines were down. | Outages of a shard and of everything, and pauses. | Three of ten machines were enough for a gap. The guarantee now says "half or more of a shard's replicas, spares and voters". |
| Payments settle on their true day. | Outages and leaps across midnight, with the guide's query. | [An outage that ended a leap misdated them](../bugs/outage-in-a-false-leap-misdates-payments.md). After the fix, six mixtures of both gave the right sums. |
| `status` and the gauge show a gap, and `recover accept-time` closes it. | Gaps both ways. | [The command overlooked a shard that was down](../bugs/accept-time-overlooks-a-shard.md), and its help was stale. The alert fires only beyond a minute. |
| The upgrade from 0.4 and the way back, splits and restores lose nothing. | Each under load, splits and restores within a gap too. `load` and `check` had 801,077 records under kills and pauses. | Held. |

One restored cluster stalled for up to 24 s while the machine's load was about 600, as did another without clock faults. With the load near 100, the same steps stalled for 0.7 s at most.

Not tried: suspended machines, jumps of monotonic clocks, three replicas, lost packets, and the alert in a running Prometheus.

**The changed tests** were read against their diffs, and not run. Each successor is as strict as the new promises allow. The only weakening, `wall_lead`, is what the new rule admits, and only the simulator sets it.
The profile `leaps` takes its deadline from the lag that the run itself showed, so the bound on lateness rests on the scripted scenarios.
