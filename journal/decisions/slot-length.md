# The length of a slot, and of a gateway's turn

## The problem

Short slots and turns mean less waiting. Long ones mean fewer packets, wake-ups and syncs. A request waits for half a turn
and half a slot on average, and at p99 for nearly the whole of both.

## Slots

2x2 on one 32-core machine, 3M/s, 2,000 gateways, 20 or 30 million accounts, 8 s, one checked run each. `crash_after` was
50 ms in all. Waits are p50/p99 in ms.

| Slot | No fault | Cores | With 1% loss | Cores | Sync p99 |
| --- | --- | --- | --- | --- | --- |
| 0.5 ms | 4.8/9.4 | 8.2 | 5.2/9.9 | 8.6 | 2.1-2.3 |
| **1 ms** | 4.8/8.2 | 7.1 | 4.8/8.6 | 7.1 | 1.4 |
| 2 ms | 5.6/9.2 | 5.9 | 5.6/9.7 (10.2 while it lasted) | 5.7 | 1.2-1.3 |

We guessed that half a millisecond would win a quarter of one. It won nothing: a sync takes longer than such a slot, so
entries queue for the disk instead of for the boundary. Two milliseconds save over a core and cost about one at p99, which
leaves no slack. One stays the default. `init` chooses two for a grid of over 8 nodes on separate machines, where packets
are the limit ([separate-machines.md](../runs/separate-machines.md)).

## Turns

The same machine and traffic, single runs of 5 or 6 s, from [gateway-datagrams.md](gateway-datagrams.md):

| Budget of messages for a node | Turn | p50/p99 | Doors' cores |
| --- | --- | --- | --- |
| 50,000/s | 4 ms | 5.3/9.4 | 3.2 |
| **170,000/s** | about 3 ms | 4.7/8.3, 4.9/8.9 | 3.6, 3.5 |
| 200,000/s | about 2 ms | 5.2/17.2, 5.1/13.0 | 4.3 |

Shorter turns than these brought the doors and the load tool too near saturation to take a burst. The turn follows from a
budget, so a survivor with twice the gateways lengthens it by itself.

Every row is a value of a setting that remains, so there was no loser to remove. The slots' runs were recorded in `1ea71da`, and the turns' in `fba79d0`.
