# Separate machines

The machines are virtual, of 1 to 8 cores, on hosts shared with strangers. Their packets pass through a tunnel that runs
on their own cores, so the network is slower than a real one, and processors differ by up to a factor of 2. Every figure
is from one short run. Pairs such as 0.8/3.2 are p50/p99 in milliseconds.

## What the network can do

A throwaway program sent UDP and had it echoed, for 4 s a run. These are one-way delays on the median machine: each
direction's excess over its own least delay, plus half the least round trip.

The tunnel is one thread on each machine, and carries packets over TCP. We expected it to be limited by packets a second.
It is limited far more by how often it must wake and write to a different peer.

| Between a few machines | Delay | Tunnel's core |
| --- | --- | --- |
| One pair, 1,000 packets of 300 B a second | 0.5/0.8 | 9% |
| 40,000, evenly spaced, two pairs | 0.5/1.2, 0.9/1.7 | 68%, 58% |
| 40,000 as a burst each millisecond; the same by GSO | 0.6/1.0; 0.7/1.2 | 36%; 31% |
| 80,000, two pairs | 0.6/1.8, and 1.1/238 with 6% lost | 81%, 74% |
| One datagram of 50 kB each millisecond | 0.8/1.2 | 13% |
| Three senders into one machine: 120,000; 180,000 | 0.7/2.5; collapse, up to 512 | 91%; 100% |

One flow or 160, and 4 cores or 8, made no clear difference. Then the shape of the full grid:

| 16 nodes, each sending to each | Between nodes | From gateways | Tunnel's core |
| --- | --- | --- | --- |
| Almost nothing | 0.7/1.6 | | 12% |
| Once in 2 ms | 0.7/2.1 | | 32% |
| Once a millisecond | 0.8/3.2 | | 44% |
| Three times a millisecond | 1.9/6.0 | | 64% |
| Once, and 2,000 gateways on 16 machines that each talk to every node | 2.2/6.4 | 2.1/9.8 | 63% |
| Once, and each of those machines talks to one node | 1.0/3.9 | 0.9/2.3 | 59% |
| Three times, to every node | 4.2/25 | 3.3/17 | 80% |
| Three times, to one node | 2.7/10.8 | 2.1/5.7 | 76% |

So a node should send each peer one datagram a slot, however large, and one machine's gateways should share a home.

- **Bulk copies.** TCP at 50 MB/s gave small packets a p99 of 2.9 to 5.0, and at 100 MB/s of 5 to 7, and once 59. The
  receiver's other peers suffered about as much. Smaller writes and kernel pacing did not help.
- **Our priority does not starve the tunnel.** With 2 to 6 of 8 cores busy p99 rose from 2.5 to 3.3-4.0, and with all to 5,
  at niceness 0 as at -10. Pinning our threads changed nothing.
- **Spinning to keep cores awake failed.** The hosts then took 15% of every core, and delays went to 2.9/30.
- **Disks are no limit.** A direct write of 16 KiB and its sync took 0.13-0.25/0.2-0.6, and 0.3-0.4/0.5-0.7 on the disk
  whose power can be cut. Beside 50 to 400 MB/s in writes of 2 MiB, p99 was 0.5 to 1.4; beside 100 MB/s in writes of
  256 KiB, 0.3 to 0.9. The worst was 5 ms.

## The real system

On 2 × 2 nodes, with answers checked, these worked at the first try: clocks 11 s apart, a name that resolved 10 s late,
an arbiter that started last, etcd, a clock stepped by 30 s and back, and a power cut of one node at 300,000/s (longest
wait 150 ms).

Then 16 load machines with 2,000 gateways offered 3 million/s, for 6 to 10 s a row, on commit `d0fdb51`. Unless a row says
otherwise there were 4 million accounts without profiles, answers were not checked, and all requests were decided.
*Steal* is the share of one core that the host withheld from the worst node's machine. *Tuned* is
`news_at_once = false`, `apply_on_arrival = true` and gateways' turns of 4 ms.

| Grid | Settings | Steal | Wait | Tunnel's core, median |
| --- | --- | --- | --- | --- |
| 2 × 8 | Defaults, with frames of 16 KiB | 310% | 20/77 | 69% |
| | `news_at_once = false` | 315% | 20/71 | 68% |
| | The same, with the four worst machines exchanged | 35% | 12.3/20.2 | 68% |
| | Tuned | 67% | **10.6/16.6** (6.4/10.2 at 100,000/s) | 62% |
| | Tuned, again | 52% | 11.7/21.8 | 64% |
| | Tuned, with one sending thread on each load machine | 146% | 12.3/21.8 | 63% |
| | Tuned, with only 64 gateways | 168% | 9.2/18.5 | 51% |
| | Tuned, but news at once (false evictions set its p99) | 35% | 13.6/76 | 66% |
| | Tuned, slots of 2 ms; with news at once | 276%; 278% | 18.5/45; 19/61 | 53%; 60% |
| | Tuned, **80 million accounts of 750 B, checked clean** | 246% | 17/39 | 64% |
| 2 × 4 | Tuned, two runs | 317%, 246% | 30/187, and a collapse to 1.7 million/s | 75%, 84% |
| | With news at once, two runs | 302%, 271% | 31/193, 20/75 | 77% |
| | 64 gateways; with news at once, two runs | 296%; 371%, 258% | 17/253; 18/86, 12/35 | 46%; 53% |

The rate is met, and p99 10 ms is not. Cores and disks have room: at 2 × 8 the core thread is half busy and a sync takes
0.4 ms. Every run of 2 × 4 or of longer slots had a starved machine, so those comparisons are not settled, except that
250 gateways a node leave the tunnel little room.

At full size and 3 million/s, two nodes of different shards were killed at once, and one came back blank and copied at
58 MB/s until the run ended. Nothing was refused or unknown, and the check of 280 million records was clean. The wait at
the kill was 216 ms. Over the run it was 17/52, and 328 ms at worst, with two machines at 230% steal.

## What broke only here

**One starved machine slows every request.** Each slot waits for every lane. Usually one to three of 16 machines lost 200 to
370% of a core, and which ones changed within minutes. Such a node closes up to 300 slots a second late but is seldom
silent for 50, so it stays a member. Not mended: exchanging machines helped for three minutes.

**Opening accounts evicted healthy nodes.** A frame of 512 KiB a slot is 500 MB/s, on links that take about 100. Opening
20 million accounts on 2 × 2 changed epoch 17 times. `init` now sizes `frame_bytes` to six times the peak, and at least
1 Gbit/s into a shard. With 24 KiB, 4 million opened with no change. With 8 KiB on 2 × 8, 80 million opened in 75 s, but
still with 17 changes, beside two starved machines. So the bound is sensible, and not shown to be a cure.

**Links fall silent for over 50 ms.** It happened once on an idle cluster, and repeatedly under load. Often only one or two
peers miss the node, which suggests a retransmission in the tunnel's TCP. The node is evicted and is back within about a second,
after several changes of epoch. `init` now allows 70 ms. Evictions still happen: one in three minutes of 3 × 8.

**Overload of the tunnel may feed itself.** In the collapse of 2 × 4, late datagrams were repeated on the streams, gateways
fell back to TCP, and nodes were evicted and fetched the log, all through the same tunnel. The survivor of a lost replica
of 2 × 8 has as many gateways. Three changes went in together, so their shares are unknown: turns may grow to 8 ms; a gateway no
longer takes the gap between two turns for silence, which at 8 ms would have doubled its packets; and gateways of one home move to one
node, not to all. The survivor then carried the peak at a p99 of about 26. Beyond its ceiling a lone shard still fell to half: see [overloaded-links.md](../decisions/overloaded-links.md).

**Standbys bunched up**, and **etcd was swamped**: see [bugs.md](../bugs/early-bugs.md). For etcd we changed the hedging and gave it four cores at
once, and did not measure either alone.

**A slow link between a gateway and its home is not left.** Answers keep coming, so there is no silence. Three load machines of 16
had waits of 0.8 to 1.2 s in the long run, and the others at most 0.3. Since mended, [by timing the pings](../decisions/slow-home.md).

**The last of a blank replica is late.** The copies took 106 to 146 s, at up to 98 MiB/s. Catching up then took 18 to 89 s, because it has
one call in flight: 19 of 2 MiB a second on the slowest link, with no core or disk busy. Calls of 8 MiB gained nothing on 2 × 4 (4.4 to 5.5 s
against 4.3 to 5.5). It now has [several calls in flight](../decisions/catching-up.md). The copy does not back off by itself; `init` sizes it.

**With two of three replicas lost, gateways had to search.** Those that lost both home and standby waited 700 to 850 ms, and the
survivor's own 350. A trial client that kept a connection to every replica gave 339 ms in one run. [What followed](../decisions/two-of-three.md).

**A cut that spreads is not a loss at once.** Our partitions take up to 0.9 s to reach 51 machines. Once, the two replicas that were to be lost
used that time to evict five nodes of the third, and the cluster stopped until the heal. Not mended: they could not know. For the loss at once
we now freeze all sixteen at one instant of the wall clock.

## Tries at 10 ms

Runs of 5 or 6 s at 3 million/s on 2 × 8, with 2 million bare accounts, checked, taken in turn. The worst steal was 110 to 305%, more than
most differences.

| Slots of 1 ms | Three runs |
| --- | --- |
| Results after the commit, news in the next frame, a machine's turns on whole milliseconds | 18.7/38, 21.2/95, 19.5/49 |
| Applying on arrival | 15.7/31, 20.8/86, 16.9/38 |
| News at once to siblings only | 18.1/43, 21.5/51, 17.7/53 |
| News at once to all | 20.8/53, 21.6/43, 19.5/34 |
| Door and sender wake once a millisecond; one sender | 19.4/33, 20.4/37, 18.5/35 |
| Turns not aligned | 22.7/67, 18.9/42, 17.0/31 |

| With seven machines exchanged, on arrival, waking every 0.5 ms | Runs | Tunnel's core |
| --- | --- | --- |
| Slots of 1 ms | 13.7/24, 13.2/20 | 64% |
| The same, after the commit; with news at once | 15.5/24; 15.1/38 | 65%; 66% |
| Slots of 1.5 ms | 13.8/26, 12.6/19 | 55% |
| Slots of 2 ms | 15.3/59, 12.7/30 | 50% |

Applying on arrival won the median in five pairs of five, and stayed. News at once won none of four, so grids of over 8 nodes do not
hurry it. On 2 × 4, three runs each of both slots with and without it could not be told apart. Slots of 2 ms cost no median and
free a seventh of the tunnel for failures, so `init` chooses them. Aligned turns and news to siblings were dropped, and never committed. Waking less often
had a steadier tail and a tenth fewer packets; with slots of 2 ms the door rests 0.5 ms anyway, and we ran one sender on each machine.

Not tried: 2 × 6, smaller nodes, and turns that end just before a boundary. None is likely to be enough: at 50,000/s, with no turns at all,
2 × 8 gave 8.7/17.

Later, on `e3a9671`, 2 × 4 was tried again in four runs of 8 s with 4 million bare accounts: 16.8/86 and 13.6/35 with slots of 1 ms, and 12.8/35 and
13.2/37 with 2 ms. The worst steal was 98 to 156%. Even the medians are over 10 ms.

With `crash_after` at 100 ms, a partition between the replicas cost 285 ms, as the backlog must cross the network too. Hence 70.
The results are in [the report](first-design-machines.md).

## An MTU of 1,500

2 × 2 nodes of 8 cores, 4 million accounts of 750 B, 500 gateways on four machines, and 750,000 a second for 48 s, with the nodes of `13cd547`.
One node was killed a second before the load and came back blank; it served again 28 s after its restart. The waits were 6.2/13.4, and 56 ms at
worst. Nothing was refused or unknown, and the check of 40 million records was clean. The hosts were quiet, and the tunnel took half of its core.
So on quiet hosts, with a quarter of the nodes and the same load on each, p99 is still over 10 ms.
