# A thousand processes on one machine

**Question:** can one machine run 1,000 processes under checked load and faults, and does a process's cost stay flat on the way there?

**Answer:** they run, but none of our three attempts got as far as the check. The largest checked run on one machine has 128 shards. [On separate machines](thousand-machines.md) a thousand processes were checked. Idle costs are nearly flat
from 16 to 64 shards, except for the voters' connections. p99 grew 1.33 times in the best pair of runs, and the aim was 1.25.

Date: 2027-01-08. Status: partly done. `clockwork bench-scale` [makes these runs](../../docs/reference/benchmarks.md#a-thousand-processes).

## Idle costs

Rates are for a second. [Release 0.2](../data/thousand-processes/idle-0.2.txt) ran with slots of 20 ms on a busy, shared machine, and this one with slots of 10 ms on 32 cores. So compare the growth, and not the rates.

| | 0.2, 16 shards | 0.2, 64 shards | now, 16 shards | now, 64 shards |
|---|---|---|---|---|
| datagrams that the busiest node sends | 404 | 1,222 | 472 | 603 to 625 |
| a node's threads | 44 | 41 | 27 | 27 |
| a spare's threads | 133 | 130 | 36 | 36 |
| a voter's threads | 93 | 333 | 12 | 11 to 13 |
| a voter's wake-ups | 380 | 1,362 | 41 | 28 to 32 |

The median node now sends 243 and 217 datagrams, a router 77 and 58, and a spare 315 and 318. A voter's open files still grow: 119, 407, and 791 at 128 shards.

## Under load

Each shard got 5,000 requests a second, and there was a router for two shards. These are all the runs, on 32 cores with slots of 10 ms. Steal spoiled some, and no setting has three good ones, so the ratios are rough.

| shards | shards that a router serves in a slot | p50 / p99, ms | steal, s | a router's ms and datagrams sent | a node's |
|---|---|---|---|---|---|
| 16 | all | 17 / 27 | 5 | 142, 1,586 | 69, 761 |
| 16 | all | 20 / 38 | 21 | 175 | 100, 766 |
| 64 | about 16 | 33 / 55 | 0.8 | 152, 1,729 | 64, 775 |
| 64 | about 16 | 49 / 146 | 101 | | |
| 64 | all, by `shards_per_slot` | 23 / 36 | 0.9 | 212, 4,662 | 95, 1,804 |
| 64 | all, by the default | 115 / 1,006 | 80 | | |

So we can keep the cost flat or the latency nearly so, but not both. The default [follows the router's cores](../decisions/datagram-budget.md). Its only run had much steal, and should be repeated.

## Losing a zone

With 128 shards, 32 routers and 32 spares on seven shared cores, no request was refused or unknown while a replica set, its routers and a voter were killed and came back. p99 was 1,182 ms before, 1,065 at the loss, and 738 in the 45 s of the rejoin.
All 319,114 records passed the check. Slots were 92 ms, the rate 5,000 a second and the deadline 9.2 s. That is much gentler than [the run that lost 62%](scaling.md), and does not show that the code is better.

[A direct comparison](../data/thousand-processes/48-shards.txt) at 48 shards without routers, one run each, was mixed:

| | p99 at the loss | rejoin | p99 in it | missed in it | an idle node's memory |
|---|---|---|---|---|---|
| 0.2 | 3,255 ms | 24 s | 6,409 ms | none | 49 MiB |
| paced handshakes | 1,149 ms | 45 s | 5,738 ms | 0.45% | 15 MiB |
| and nodes wait for their routes, as now | 1,141 ms | 78 s | 2,164 ms | none | 15 MiB |

So on a crowded machine the rejoin disturbs service less, and takes three times as long.

## What broke at each size

| size | what we saw | what changed |
|---|---|---|
| 64 shards | The pacers and the voters worked for every process. | [A tree of pacers](../decisions/tree-of-pacers.md), and fewer idle reads |
| 128 shards | Release 0.2 did not serve within 90 s on the busy machine. | Handshakes are paced. Over eight processes on a machine share one rate for copies. |
| 1,000 processes | They would have needed more than the machine's 32,768 thread IDs. | Threads start on demand, and idle connections have none. |
| 1,000, first run | All served after 53 s, with 23,800 threads and 49 GB. The load tool then opened its accounts 16 at a time. | Its limit follows the deadline. |
| second run | All served after 62 s, and healed after five single faults at 20,000 requests a second. Each restart took about 30 s, and our own limit of 300 s ended the run. | Nothing |
| third run | All served after 66 s. A zone was lost and came back, but the cluster was not whole within the command's 180 s. The 21 replicas that we saw served with their peers, in epoch 3. Steal was 626 s in 313 s. | The command now waits for ten minutes, says whom it waited for, and checks the answers all the same. |

We do not know which process the third run waited for. The routers are likely, as each that restarts needs new keys with 830 replicas.

## Where this design ends

- Each voter has a connection from every process, and each router a key with every replica. Time to restart grows with the shards.
- A router can send only so many datagrams. Beyond that, latency grows with the shards. A second tier of routers would end this.
- With at most 64 spares, each is a witness for ever more shards when a zone is lost. [At 393 shards they were overloaded](../bugs/witnesses-churn-after-a-zone-is-lost.md).
- An idle shard still sends a frame in each slot.
