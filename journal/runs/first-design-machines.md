# The first design on separate machines

**These figures and limits are of the first design, which ended with release 0.1.** [performance.md](../../docs/reference/performance.md) has what has been measured since.

The peak is carried, and every check of every run was clean. **A p99 of 10 ms is missed: it was 19 to 35 ms.**

The machines are virtual, on shared hosts. Their packets pass through a tunnel that takes half of one of their own cores,
and processors differ by up to a factor of 2. In most runs the host withheld 1 to 2 cores (*steal*) from one or two nodes,
and every slot waits for the slowest. Before `e3a9671` we held up to 16 spare machines, and chose those with least steal; since then none.
Each figure is from one run, on the commit that is named with it. None is from the released code.
[The journal](separate-machines.md) has the other runs and the causes.

Unless said otherwise: 80 million accounts of 750 bytes, 2,000 gateways, TLS, 3 million requests a second, every answer and
final balance checked, and the cluster file that [`init`](../../docs/operating/deploy.md) writes.

| Grid | Nodes | Arbiter | Machines | Load machines, besides |
| --- | --- | --- | --- | --- |
| 2 × 8 | 16 of 8 cores and 32 GiB | 1 of 1 core | 17 | 16 of 4 cores |
| 3 × 8 | 24 of the same | etcd on 3 of 4 cores | 27 | 24 of 4 cores |

Measured from outside, with the tunnel and the host's own work, the busiest node of 3 × 8 used 55% of its cores and 40% of its
memory. With 2 × 8 no node was above 64% and 37%. Both are of builds from `2530ee3` to `13cd547`. The arbiters' use is not known, as only the
busiest machines were measured.

## The peak

| Target: p99 10 ms | p50 / p99 / p99.9 / longest, ms | Worst steal | Commit | |
| --- | --- | --- | --- | --- |
| 2 × 8, 10 minutes | 15.9 / 35 / 151 / 1,248 | 151% | `2530ee3` | Rate met, p99 **missed** |
| 2 × 8, 20 s on quiet hosts | 12.7 / 19.3 / 26 / 62 | 47% | before `2530ee3` | The best p99, with settings by hand |
| 3 × 8, 3 minutes | 14.0 / 23.5 / 39 / 172 | 42% | `13cd547` | Rate met, p99 **missed** |
| The same before a fix, with etcd on one core each | 15.9 / 394; 0.2% not decided | 165% | `e0951ac` | |
| 2 × 8, 110 s, not checked | 12.1 / 29 / 61 / 134 | 94% | `e3a9671` | Rate met, p99 **missed** |
| 2 × 8, 20 s, gateways on 208 machines of one core | 11.6 / 27 / 38 / 92 | 8% | `13cd547` | Rate met, p99 **missed** |
| 2 × 4, 4 million accounts without profiles, 8 s; slots of 1, 2, 1 and 2 ms | p99 86, 35, 35, 37 | 98 to 156% | `e3a9671` | Fewer machines do not help |

In the ten minutes, all latencies over 300 ms were those of three load machines. Other tests ran on other machines meanwhile.

![p99 of each second](../data/first-design/windows-machines.svg)

## Faults at the peak

In the last runs nothing was lost, and but for the last row nothing was refused or unknown. A silent loss is a cut from every other machine.

| Target: no latency over 250 ms | Highest latency | | Earlier runs, before fixes |
| --- | --- | --- | --- |
| One machine lost silently | 137 ms | met | 174, 254 |
| A whole replica set lost silently; destroyed | 177; 209 ms | met | 2,017, with 4,188 unknown |
| A partition between the replica sets | 183 ms | met | 285, 153 |
| Pauses of 40 ms: one node; a whole replica set | 86; 118 ms | met | up to 327, beside a slow link |
| The arbiter lost | 48 ms, as without a fault | met | 209, 121, cause not found |
| Two of three replica sets frozen at one instant, twice | 163, 183 ms | met | 164, 196; 161, 171. Before [these fixes](../decisions/two-of-three.md), in another test: 851 and 1,991 |
| Their return after 5 s | 121, 191 ms | met | 624, 781, with 3,296 refusals; 290, 423 |
| A replica set and etcd's leader frozen together (no target) | 212 ms | | 219; 243; 389; 1,829, with refusals |
| Two of three replica sets cut off, machine by machine over 0.8 s | **Stopped until the heal**, and 315 ms the second time, then 1,229 as they returned | **missed** | |

The first five rows are one run of 2 × 8, drawn below, with the client of `d4e3b4b` and nodes of `e0951ac`. Its highest latency, 233 ms,
came before any fault. The faults are at 4 to 8, 13, 17 to 24, 27, 43, 61 and 85 s. The next three are one run of 3 × 8, on `9deafc6` with the
[fixes to admission](../decisions/catching-up.md#sixteen-joiners-at-once) of `af14438` and `909b535`. The last column is of earlier builds, from `d0fdb51` on.

The last row is of `e3a9671`. While the cut spread, the two replica sets lost sight of the third but still reached etcd, and left five of its nodes
out. Then they lost etcd too, and no replica of those shards could go on. In that run 8.9 million requests were refused and 1.8 million
unknown, and the check was clean. A majority that evicts a node and is then lost itself is more than two failures, but one event can cause both.

![The highest latency of each 100 ms](../data/first-design/timeline-machines.svg)

## Coming back

| Target | Result | |
| --- | --- | --- |
| A blank replica set serves within 180 s | Its eight nodes after 106 to 127 s. With one call in flight, 129 to 235 s | met |
| p99 kept meanwhile | 35 ms in the median second, against 31 before and 28 after. Earlier, 50 against about 25 | **missed** |
| The other replica set is then destroyed, and the audit holds | All 80 million balances agree, both times | met |
| Power cuts: one machine, a lone survivor, all at once | Nothing acknowledged was lost. After a cut of all, serving again 1.5 to 2.1 s after the restart | met |
| Ten minutes of random faults | 43 faults; 60 million requests, all decided; highest latency 516 ms | met |
| An MTU of 1,500 | 2 × 2 at 750,000 a second for 48 s, while one node came back blank: p50 6.2, p99 13.4, longest 56 ms; all 40 million records clean | met |

The blank machines were the same ones, with their data deleted and their caches dropped, on `e3a9671`. Each copied and loaded 9.0 GB in
98 to 105 s, and [caught up](../decisions/catching-up.md) in 8 to 24 s. The kill cost 150 ms, the highest latency of the run was 230 ms, and
nothing was refused. The earlier run, from before `13cd547`, had latencies of 385 and 558 ms.

The MTU of 1,500 ran on `13cd547`. Power cuts and random faults ran on builds from `2530ee3` to `e0951ac`, on 2 × 2 nodes
with 2 million accounts, at 100,000 to 300,000 a second. The faults, one at a time, were partitions, pauses, loss, delay, slow and
full disks, clocks stepped by 90 s, and power cuts of the arbiter.

## Scaling

Two replicas, with 250 gateways and a million accounts without profiles for each shard. Each cell is the best of one to three staircases with steps of 4 s.
The table and both plots are of builds from `2530ee3` to `13cd547`; which of them each run had was not recorded.

| Shards | At p99 10 ms | At p99 25 ms | Most decided a second, and its p99 |
| --- | --- | --- | --- |
| 1 | 50,000 | 1.4 million | 2.8 million, 127 ms. Offered 3.4, it fell to 1.4; but see below. |
| 2 | 100,000 | 3.6 million | 5.6 million, 83 ms. Beside a bad link it failed from 2.2. |
| 4 | none | 2.4 million | 9.6 million, 203 ms |
| 8 | none | 4.5 million (8 million at 25.2) | 14 million, 37 ms |
| 16 | none | none | 18 million, 152 ms, with a few refusals |

From two shards up, the last column is the most that was offered, not a ceiling. Three times the rate from four times the shards
is **missed** at either bound. In requests decided it is 3.4 times from 1 shard to 4; 2.5 from 2 to 8 and 1.9 from 4 to 16 are
set by what was offered. Of the 32 nodes of the last row, seven lost over a core to steal.

**A lone shard in overload** no longer collapses. It did because [a queue looked like a skewed clock](../decisions/overloaded-links.md).
On `e3a9671`, with 2% of the accounts checked, one shard on faster machines decided all of 4 million a second. Offered 8 million for 20 s, it
decided 4.5 million, and 3.8 in the worst 5 s. A node that does fail during an overload still costs half the rate for about 4 s as it rejoins.

![Rate against shards](../data/first-design/scaling.svg)
![Latency against the offered rate](../data/first-design/latency-machines.svg)

## A thousand machines

A grid has at most 64 nodes, so the rest would be gateways, or separate ledgers. The simulator runs 2 × 32 nodes with 2,000 gateways
through faults and keeps the promises; it says nothing of speed. The rest is arithmetic.

- **Frames.** Each node sends every other one in each slot. At 2 ms that is 7,500 a second for 16 nodes, 31,500 for 64, and half a
  million for 1,000. Here 15,500 and the gateways already took 63% of the tunnel's core.
- **The slowest machine.** If each is late in one slot of a thousand, 1.6% of slots are late with 16 nodes, 6% with 64 and 63% with 1,000.
- **Failures.** Any one stalls all shards for about 0.2 s.
- **One account** lives on one shard, which decided at most 2.8 million a second, or 4.5 million on the faster machines.

So on such machines the design ends between 16 and 32 nodes, for latency. Beyond that it takes several ledgers, with no order between them.
