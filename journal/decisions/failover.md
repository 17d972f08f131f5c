# Failing over to a witness, and replacing a machine

**Replaced in part by [fast-failover.md](fast-failover.md):** the timeouts below are now upper bounds.

No run lost an answer or gave a wrong one, through power cuts and destroyed machines too. **The targets for speed were missed:** a failover at the peak takes about 100 ms where we wanted 60.
Replacement met its 120 s for two shards of three, once the copy was allowed to go faster. [witnesses](witnesses.md) has the design.

All latencies are in ms, from when a request was due. The *slowest request* is among those due around the fault. Every run had encryption on, and its answers checked: all of them on one machine and at
50,000 a second, and those of 1 to 5% of the accounts at full size. We did not run release 0.1 again. Its figures are from earlier days.

## Losing machines after a false eviction

Each cluster had one shard, virtual machines of two cores, 200,000 accounts and 50,000 requests a second for 135 s, at `d4d97cd`. Replicas were paused until witnesses stood in, and stayed paused through the next fault.

| Replicas and spares | Then | Times | Answers checked | Result |
| --- | --- | --- | --- | --- |
| 2 and 2 | The survivor's machine was destroyed. | 1 | 6.8 million | Every promise was kept, and a spare replaced it. |
| 3 and 3 | The survivor's and a spare's machines were destroyed. | 1 | 6.8 million | The same. |
| 2 and 1 | The survivor and the witness lost power, and the survivor came back blank. | 3 | 6.5 million | Every promise was kept. |
| 3 and 2 | The survivor and both witnesses lost power, and the survivor and one witness came back blank. | 3 | 6.4 million | The same. |

Each time, the shard refused requests until the paused replicas were woken, and then served again by itself within a second or two. The last two rows test the witness's syncs, since its disk was then the only copy of some seconds of answers.

## The slowest request on one machine

32 AMD cores, shared with the load tool; 3 million a second from 2,000 gateways over 2 million accounts; one spare. The two settings alternated, at `9a4635f`. Nothing was refused or unknown.
*Patience* is how long a gateway waits for a silent router.

| Fault | Shards | Target | `crash_after` 50, patience 60 (the defaults) | `crash_after` 25, patience 40 |
| --- | --- | --- | --- | --- |
| A node is killed | 4 | 60 | 97, 90, 95 | 91, 190, 83 |
| | 2 | 60 | 167, 146, 98 | 101, 96, 97 |
| A node is frozen | 4 | 60 | 131, 139, 112 | 109, 169, 73 |
| A node is paused for 40 ms | 4 | 60 | 88, 68, 86; no eviction | 83, 208, 96; evicted each time |
| A replica set is killed | 4 | 100 | 145, 143, 133 | 108, 128, 92 |
| A replica set is frozen | 4 | 100 | 177, 141, 128 | 114, 101, 85 |
| | 2 | 100 | 186, 179, 166 | 138, 95, 93 |

The host was busiest in the second run of the last column. Release 0.1 took 168 ms when a node died, and up to 461 ms for a replica set.

**The bottleneck is the backlog, and not the change of epoch.** In the one log that we read, the seal was followed by the next epoch within 11 ms, with the witness in it. But a shard's thread is three quarters busy or more at this rate. So it works off a stall slowly,
while the gateways that have moved send their requests again. A pause of 40 ms with no change of epoch at all already costs 68 to 88 ms.

**Less patience is dangerous.** With `crash_after` 25 and a patience of 30, on 2 shards and an earlier build, 9 of 15 runs collapsed and refused 0.7 to 2.5 million requests. The best of the others took 62 and 67 ms.
We take the collapses for gateways that gave up on busy routers and so doubled their load, but did not trace one. ([A model later showed that loop](../bugs/repeats-keep-routers-overloaded.md).) With the defaults, 1 of 15 runs on that build collapsed, while the load tool itself was 260 ms late.

**We kept the defaults.** The shorter timeouts save about a third when a replica set goes. But they reach 60 ms nowhere, evict at every pause of 40 ms, and are 10 ms from that collapse. Next we would have a gateway that has just moved wait longer before it moves again,
let a shard skip retries of commands that it still has queued, and then shorten both.

## The slowest request on separate machines

Full size: 80 million accounts of 750 bytes, 3 million a second, 2,000 gateways. There were 2x8 nodes and 16 routers of 4 cores, and two spares of 8, with `crash_after` 40 and no feed, shortly before `aa011a5`. The hosts were noisy: one node
lost up to 1.5 cores to other tenants, and with no fault p50 was 13 to 15 and the slowest request of each 100 ms was 35 to 60. Nothing was refused or unknown.

| Fault | Target | Slowest request |
| --- | --- | --- |
| A node is killed | 100 | 127, 139, 107 |
| A node is frozen | 100 | 104, 209, 93 |
| A node is paused for 40 ms | 60 | 94, 109, 89 |
| A replica set is killed | 150 | 245, 169, 221 |
| A replica set is frozen | 150 | 154, 195, 137 |

**Ten minutes with no injected fault** decided 1.8 billion requests, at p50 12.8 and p99 41. None was refused, but **329 ended as unknown**, where we wanted none. All were from one of the 16 machines that sent the load, whose p99 was 258 against
26 to 39 for the others. We did not find out whether that machine or its network stalled. There were four evictions, all of one node for being slow.

## Replacing a machine at full size

The same cluster, under the full load. A node was killed for good. The time runs from the decision to replace it until the spare is a member.

| Copy rate | Shard | Time | Meanwhile |
| --- | --- | --- | --- |
| 98 MiB/s, as `init` chose | 9.5 GB | Not finished after 170 s | After 112 s **the shard refused nearly everything**: 9.2 million requests, and 1.5 million unknown. |
| 200 MiB/s; three shards at once, with four spares of 4 cores, at `9a4635f` | 8.7 to 9.0 GB | 84 s, 92 s, and over 130 s: that one caught up only after the load had ended | Nothing was refused. The median p99 of a second was 44, against 43 before, and the worst was 121. |

In the first run we had squeezed `disk_budget` to 18 GiB to fit the machines, and a third of what is left of that goes to the log. The source keeps its log for the spare, and slows its sequencers when that is 70% full, so we take the refusals for that throttle.
So **the log must outlast the copy**, and nothing checks that yet. It would be better to let the spare go and copy only the changed parts again, than to stop payments for it.

Copying balances before profiles was not built. It would not shorten the exposure, since a replica counts as a copy only when it has everything.

## A slow replica: wait, or stand a witness in

Two clusters ran side by side, as in the first table, and one replica of each was slowed three times for 20 s. The figures are typical seconds of one run, with the first threshold (below).

| The replica | Wait: p50, p99 | Stand in: p50, p99 |
| --- | --- | --- |
| Healthy | 9, 22 | 9, 17 |
| Has a disk that takes about 30 ms to sync | 57, 106 | 13, 38 |
| Sends everything 20 ms late | 41, 62 | 13, 40 |
| Is stopped for 30 ms of every 40 | 39, 83 | 11, 34 |

Standing in wins, and is the default. Each trial of the slow replica cost one second with a p99 of 70 to 150, and its 5 s back-off doubled as planned. Waiting has no code of its own, and is what a cluster without spares does, so
`evict_slow_replicas = false` stays.

**We first set the threshold too low.** At 5 ms of lateness, healthy members of the other four clusters were evicted again and again, and one shard of three ended with two good replicas kept waiting. It is now 12 ms, and a replica whose sequencer has a backlog judges nobody.
At full size with 12 ms, the steady load still cost 4 evictions in ten minutes, and 11 in four minutes on noisier hosts. Opening the accounts cost 19 and 8, and over a hundred seals each time.
None of those runs had a twin that waited, so we do not know whether these evictions helped.
