# Does Clockwork work on 1,000 small machines?

**It carries the brief's load on 1,005 processes, at a p99 of about 170 ms, and single faults are lost in the hosts' noise. The loss of a zone overloads the spares.** Only 500 machines could be had, so most ran two or three processes.
No answer was wrong. 2027-01-08; stands.

## The questions, written before the machines were taken

One machine cannot answer these. Its processes share cores, a clock and a loopback, so [a run there](scaling.md) shows what they cost each other, and not what each costs alone.

1. At a tenth of the brief's size, on 100 machines of one core: what does each kind of process spend, idle and under load, and what breaks when machines are paused, cut off and destroyed?
2. Do a process's cost and the p99 stay flat from 16 to 64 shards, at the same rate for each shard?
3. At the brief's size: does the cluster carry 3 million a second through a fault every few seconds and the loss of a zone, and what share of the requests does each fault touch?

The machines are virtual, on hosts that are shared with strangers and took up to 40% of a core. Their packets pass through a tunnel that runs on their own cores, so a datagram costs about 50 µs, far more than on a real network.
Their processors differ by up to a factor of two. `testing/harness/scripts/fleet` starts and watches each machine's processes, and [data/thousand-machines](../data/thousand-machines) has the counts.

## A tenth: release 0.2 collapses

The cluster had 26 shards of two replicas, 36 routers, six spares and five voters, each on one core. It could not open its accounts, and left a quarter of 30,000 requests a second unknown.

- **A storm of repeats.** Once a replica was slow, every router asked it again in every slot. One replica received 14 million datagrams to apply 48,000 commands, and one router resent 1.2 million requests for 130,000.
- **The seven pacers** received up to 5,600 datagrams a second while idle. Five of them were among the seven most evicted nodes.
- **Epochs that died young.** The two replicas of one shard were evicted 232 times in five minutes, each in favour of the other.
- **The load tool** sent its whole window to the slow shard again after every deadline.

Our first guess was that our threads' priority starved the tunnel. Lowering it did not help, and the tunnel turned out to have the same priority.
[A budget of datagrams](../decisions/datagram-budget.md), [a tree of pacers](../decisions/tree-of-pacers.md), [growing patience](../bugs/overloaded-replicas-take-turns.md) and a window that halves are the fixes.

## A tenth, with the first two fixes

Fewer routers mean fewer datagrams, so this layout has 36 shards, and two cores for each of its 15 routers and six spares. The fixes and the layout changed together, so their shares are unknown.
Eight million accounts with profiles opened in 15 s. At 300,000 requests a second the median was 18 ms and p99 74 to 78 ms. About one of the 72 nodes was falsely evicted each second.

In 170 s a node and a router were paused, a node was cut off, a node, a router and a voter were destroyed, and then a whole replica set. None of 51 million requests was refused or unknown, and the slowest took 439 ms.

## From 16 to 64 shards

Each shard had 8,333 requests a second, and there were three routers for eight shards. Runs of 18 s took turns. Our script's schedule spoiled the first three of six.

| | 16 shards, one run | 64 shards, two runs |
| --- | --- | --- |
| A node's machine: cores; datagrams sent in a second | 0.59; 2,190 | 0.63; 2,370 |
| A router's machine | 1.03; 6,790 | 1.13; 7,240 |
| p50 in ms | 12.3 | 21.2, 21.8 |
| p99 in ms | 63 | 84, 111 |

The cost is flat within 10%. **The p99 grew 1.3 and 1.8 times, so the aim of 1.25 is missed.** The budget keeps the cost flat by having a router take its shards in turn, and the wait for a turn grows with their number.

## The brief's size

A cluster of 1,000 machines was refused, and 500 were the most on offer. The servers had 449 of them, with 1,224 cores: 393 shards of two replicas, three replicas to a machine of three cores; 150 routers on two cores each;
64 spares, two to a machine of four cores; and five voters. Fifty more machines sent 3 million requests a second through 2,000 gateways. The build is `fa52d7c5`, which lacks the growing patience and the later work on scale.

    clockwork load --part I/50 --meet HOST:7900 --accounts 80000000 --opening-balance 1000000 --limit 0 --profile-bytes 700 \
        --gateways 2000 --rate 3000000 --seconds 400 --history FILE --history-share 0.02

Every node served 66 s after the cluster was begun. The 80 million accounts, with 60 GB, opened in 165 s. At 300,000 requests a second the median was 15 ms and p99 85 ms. At 3 million they were 53 and 170 ms.

Then came 45 faults in 342 s, and the destruction of one replica set. The shares are of a sample of the requests that were due during each fault.

| Fault | How many | Over 250 ms | In the worst second | Over 1 s, or unanswered |
| --- | --- | --- | --- | --- |
| None | 96 s | 0.38% | 4.7% | 0.035% |
| A machine of three replicas is paused | 14 | 0.43% | 3.1% | 0.034% |
| It is cut off | 7 | 0.23% | 1.3% | 0.003% |
| It is destroyed | 4 | 0.29% | 1.3% | 0.009% |
| A router is paused | 8 | 0.27% | 0.9% | 0.013% |
| A router is destroyed | 3 | 0.31% | 0.7% | 0.018% |
| A voter is paused | 9 | 0.31% | 1.6% | 0.052% |
| **The zone is destroyed:** the first 5 s | 1 | 8.8% | 42% | 7.6% |
| The 46 s after those | | 10.4% | 76% | 4.8% |

No single fault can be told from the background, in which the nodes of one replica set alone were evicted 909 times in five minutes. Before the zone went, 14,096 of 1,050 million requests ended as unknown, and none was refused.

**The cluster did not settle after the loss of the zone.** `status` showed all 393 shards serving, but [the witnesses kept changing](../bugs/witnesses-churn-after-a-zone-is-lost.md). In those 51 s, 4.4 million requests ended as unknown and 138,000 were refused.
About 270,000 were still unknown 40 s after the load. The check of 74 million records found no wrong answer, and could judge 1,247 of its 1.6 million accounts only in part.
