# How can one spare be the witness of many shards after a site is lost?

**Answer.** The spare sets a pace. With more than 2, 4 or 8 witnesses awake, their heartbeats and their shards' entries go in every second, fourth or eighth slot.
Decided on 2027-01-10. It stands from version 17 on, and replaces the [relief for silent witnesses](../bugs/witnesses-churn-after-a-zone-is-lost.md).
[Separate machines](../runs/billion-accounts-again.md#was-it-the-witnesses-load) later confirmed that it cuts a witness's datagrams to a third, but not that their load caused the refusals below.

## The problem, and how we knew

Losing a site refused 759,586 requests in the run with a billion accounts, and [1,005 processes never settled](../runs/thousand-machines.md) after losing a zone. Those runs had 3.75 and 6.1 shards for each witness.

At `68c2bb2c` a witness cost its spare 5,000 datagrams and 1,000 syncs a second for each shard, at 7,600 requests a second as at 75,000. One thread handles all of a spare's datagrams. Replicas went on sending at that rate when it fell behind, so it spent its time receiving and confirmed little.

We killed one of three sites under 100,000 requests a second, on four cores of a busy virtual machine. A patch made each datagram cost the spare 50 µs, as on the separate machines, or 100 µs. A second patch fixed the pace. These are single runs, and the 8 s after the loss:

| Shards on the spare, and µs | Every slot: refused, unknown, p99 | Every fourth slot |
| --- | --- | --- |
| 4, 50 | 0, 0, 18 ms | 0, 0, 15 ms |
| 4, 100 | 11,068, 0, 899 ms | 0, 0, 16 ms |
| 6, 50 | 45,932, 29,141, past the deadline | 0, 0, 19 ms |
| 8, 50 | 237,151, 120,274, past the deadline | 0, 0, 24 ms |

That this caused both large failures is likely, but not shown.

## The options

| Option | Verdict |
| --- | --- |
| Do nothing, and ask for more spares | One for every four shards was the advice already. |
| A more patient quota at the routers | It did not help. |
| The relief for silent witnesses in every cluster | Six and eight shards refused nothing, at a p99 of 163 and 71 ms. It acts only once the spare is behind. |
| A fixed pace of four | It added about 1 ms to the median where the spare kept up anyway, and is too quick for 16 shards. |
| A pace by the number of witnesses that are awake | Chosen. It acts before there is a backlog, and leaves a single failover as it was. |
| Doubling the pace while the socket has a backlog | Not built. A spare whose datagrams cost over 100 µs would need it below eight witnesses. |

## What we built

A witness gets 500 µs of the thread for each beat, which is five datagrams at 50 µs and as much slack. The pace is one byte of its heartbeat, and is asked for only once the upgrade is finalized. Until then a cluster of over 16 shards has neither the pace nor the relief.

- **Standbys are paced too,** from the moment they wake, since all of a spare's shards call it together. Only members slow the entries.
- **Frames keep their size.** The plan was to make them p times as large, but the log and the routers' limits are sized by a frame. Instead a slot between two beats is filled when a whole frame waits.
- **A dead peer gets heartbeats at the same pace.** Ten a second would save a fifth of the datagrams, but a peer that can hear and not send would then keep losing and finding the witness.
- **Timeouts grow with the pace.** A shard at a pace of eight takes the whole `crash_after` to give up another member.

## What was checked

In the scenario `one-spare-carries-sixteen-shards`, datagrams cost 50 µs. From half a second after the loss no epoch changes, nothing is refused, and no answer takes over 50 ms. It fails without the pace, and so does `witnesses-churn-after-a-zone-is-lost`.
Our first version of the scenario sent 1,000 requests a second, and passed even without the pace. Most slots were empty, and empty slots cost no sync and fewer datagrams.

The chosen pace has not been timed on real processes. This does so:

    python3 testing/regressions/run.py target/release/clockwork lost_site_swamps_a_spare
