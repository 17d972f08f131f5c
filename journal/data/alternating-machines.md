# Alternating with release 0.1 on separate machines

At full size the second design had a p50 of 10.2 ms and a p99 of 21 ms, against 14.6 and 31 ms for release 0.1, as medians of three alternating runs. That just meets the target for p50, and misses those for p99.
No storm caused an eviction, or a refusal on another shard.

The machines are of [the same kind as before](second-design-machines.md#the-machines), but this time we took them as they came, and exchanged none. Release 0.1 (`a2ba552`) ran as 2x8 on all 16 large machines. The second design ran as 2x4 on
a different eight of them in each round, behind 16 routers. Both have 129 cores. It is `82ca5a4` with the later change to `init`, and so from before witnesses: it had no spare, `min_copies = 1` and no feed, like 0.1.

## Full size

There are 80 million accounts of 750 bytes, opened afresh for each run, and 2,000 gateways send 3 million requests a second for 25 s. A quarter of the accounts were checked, clean, and nothing was refused or unknown.
Latencies are in milliseconds, and steal in percent of one core.

| Time | Design | p50 / p99 / p99.9 / longest | Steal, worst three nodes | Worst router | Evictions under load | Seed |
| --- | --- | --- | --- | --- | --- | --- |
| 06:42 | Second | 8.9 / 21.0 / 52 / 89 | 13, 2, 1 | 106 | 0 | 100875541005354 |
| 06:45 | 0.1 | 12.3 / 23.9 / 71 / 232 | 134, 23, 23 | | 4 | 148528101833049 |
| 06:48 | Second | 10.2 / 20.7 / 31 / 87 | 173, 29, 20 | 43 | 0 | 84638595044319 |
| 06:51 | 0.1 | 18.7 / 45.6 / 68 / 169 | 306, 138, 123 | | 0 | 148833935216402 |
| 06:54 | Second | 10.7 / 26.1 / 38 / 115 | 223, 110, 27 | 99 | 0 | 234526921103192 |
| 06:58 | 0.1 | 14.6 / 30.9 / 60 / 120 | 124, 123, 119 | | 0 | 178947580422885 |

| Target | p50 | p99 | |
| --- | --- | --- | --- |
| At most 0.7 and 0.6 of 0.1, by the medians | 0.70 | 0.68 | p50 met with nothing to spare, p99 **missed** |
| The same, pair by pair | 0.72, 0.55, 0.73 | 0.88, 0.45, 0.84 | Met only where 0.1 had a badly starved node |
| At most 1.25 times the floor (short runs, below) | 1.22 | 1.37 | p50 met, p99 **missed** |
| p99 of 10 ms | | 21 to 26 | **Missed** |

[congestion.md](../decisions/congestion.md#what-is-left) has the times and evictions of the openings.

**The floor gave no figure beside these runs.** We ran it for 10 s after each of the second design's. Twice it fell behind (8.6 / 174 and 21.2 / over 200), and once it failed to start on some machine. We do not know why it falls behind.
At 07:04 we ran it for 3 s, twice, and it gave 11.1 / 22.6 and 10.6 / 21.1. Just before and after, the real system with 4 million accounts gave 13.2 / 30.0 and 13.2 / 29.8, with three starved nodes. The floor has one hop fewer, and no bursts.

## Tries at doing better

These runs have 4 million accounts without profiles, last 5 or 6 s, and took turns. Two routers and one or two nodes were starved throughout. None of the changes beat the defaults by more than the noise, so none was kept.

| Change | p50 / p99 in each round |
| --- | --- |
| None: slots of 1 ms, send windows of 2 ms | 9.5/29, 9.8/42; later 10.2/24, 10.0/25, 9.7/21 |
| A budget of messages for send windows of 1 ms | 10.6/50, 10.0/42 |
| The same for 3 ms | 11.5/45, 10.2/23 |
| Slots of 0.75 ms | 11.3/44, 10.4/30 |
| Slots of 0.5 ms | 12.1/49, 10.2/25 |
| Routers send twice in a slot | 10.7/41, 10.0/25 |
| Confirmations wait for the next frame | 10.4/30, 11.3/24 |
| A router's I/O threads rest for 0.1 ms, not 0.25 | 11.0/39, 11.5/25 |
| Answers are batched for 1 ms, not 0.5 | 10.8/27, 9.6/22 |
| One I/O thread in a router, not two | 11.3/29, 10.0/23 |
| Both of those | later 9.8/22, 10.0/24, 10.6/25 |
| Both, with batches of 2 ms | later 10.0/24, 10.4/24, 10.2/23 |

**The starved routers set the p99.** Each load machine's gateways share a router, and the median load machine had a p99 of 15 to 20 ms with the defaults. A gateway leaves a router only if it is [60 ms late](../decisions/slow-home.md).
Leaving one that is 10 ms slower than the standby is the next thing to try. We did not try other numbers of shards or routers again.

## Storms

Each came on top of the same 3 million requests a second, with the timing that `init` writes. In the *retry storm*, 128 more gateways offer one shard 1.6 million credits a second for 6 s, and at once send again whatever is refused or takes
over 20 ms: about 250 million attempts. In the *flood* they offer it 4.8 million a second, and drop what is refused. Every one of their balances equalled the credits that were decided.

| Storm | Build | p99 of the worst second, ms | Ordinary requests refused | Of the checked ones: on that shard, on others | Changes of epoch |
| --- | --- | --- | --- | --- | --- |
| One account takes half | No congestion window | 55 | 0 | 0, 0 | 0 |
| | `82ca5a4`, twice | 135; 32 | 0 | 0, 0 | 0 |
| | With [surges](../decisions/surges.md) | 41 | 0 | 0, 0 | 0 |
| Retry storm | No congestion window | 1,325, and one second of refusals | 40,211 | 2,260, 0 | 0 |
| | `82ca5a4`, twice | 667; 747 | 963; 613 | 183, 0; 41, 0 | 0 |
| | With surges | 445 | 192 | 43, 0 | 0 |
| Flood | No congestion window | 472 | 0 | 0, 0 | 0 |
| | `82ca5a4`, twice | 518; 688 | 0; 779 | 0, 0; 133, 0 | 0 |
| | With surges | 233 | 0 | 0, 0 | 0 |

The runs with surges had 4 million accounts, and the others 80 million. A twentieth of the accounts were checked, and only for those do we know the shard of a refusal. In the second after a flood, p99 was back at 14 to 34 ms.
A retry storm goes on until its backlog is decided, and 3 s after its last new credit p99 was still 55 to 80 ms. The ordinary load's median rose to 17 to 27 ms in a retry storm, so the other shards' requests were delayed too; the storm shared their load machines and routers.
