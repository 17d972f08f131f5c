# Failover, a hot account and overload, at the peak

All runs: `clockwork bench`, two shards, 2,000 gateways, 3M/s, on a shared 32-core VM that ran nothing else meanwhile.
They are short (4 to 30 s) and small (4M accounts unless stated), and each row is one run. Every check was clean: of all
answers in the earlier runs, and of a tenth of the accounts with an audit in the later. The earlier runs had turns of
at most 3 ms, and those with a touched heap the default 4 ms.

## A replica killed or frozen

Nothing was refused or unknown in any run. *Afterwards* is the survivors' p99, and *late* the load tool's worst lateness.

| Code | Fault | Longest wait | Afterwards | Late |
| --- | --- | --- | --- | --- |
| At first | kill (tmpfs) | **255 ms** | 9.6 ms | 122 ms |
| | freeze (one sync took 106 ms) | 121 ms | **134 ms** | 42 ms |
| Dials at leisure, the tool's heap touched | kill (tmpfs) | 102 ms | 6.2 ms | 5 ms |
| | kill | 114 ms | 7.7 ms | 3 ms |
| | freeze | 116 ms | 9.4 ms | 4 ms |
| | kill, of three | 113 ms | 9.0 ms | 6 ms |
| | freeze, of three | 112 ms | **21.6 ms** | 14 ms |
| | freeze, of three, with 53 GB of ID memory just touched | **180 ms** | **11.4 ms** | 17 ms |
| The node's heap touched | freeze, of three | 113 ms | **37.0 ms** | 37 ms |
| | freeze, 20M accounts | 105 ms | 8.5 ms | 6 ms |
| | kill, 20M | **152 ms** | 8.0 ms | 4 ms |
| The table of descriptors enlarged | freeze, of three | 103 ms | 8.2 ms | 8 ms |
| | kill, 20M | 95 ms | 7.6 ms | 3 ms |
| | kill, 20M | 97 ms | 8.7 ms | 4 ms |

- **Redials.** Every gateway that lost a node dialled again within 10 ms, and then again and again, making a TLS key
  each time. A busy gateway that is still served now waits 150 to 900 ms. The price is that it has no standby for about a
  second; if its active node fails too, it dials at once. At first idle gateways waited as well, which a test of replacing a
  frozen standby rightly refused. The tool's heap was touched in the same step, so the gain cannot be divided between the two.
- **The node's heap.** The run with 180 ms had one core turn of 28 ms, against 5 to 12 ms in the others. Page faults on the
  backlog's buffers were the guess, so a node now touches 128 MiB as it starts. That run was not repeated with as much memory.
- **Descriptors.** With three replicas a freeze made the tool late three times in three. 2,000 gateways have just over 8,000
  descriptors, a third connection takes them past 8,192, and the kernel waits for a grace period to enlarge the table. The
  tool now enlarges it first. This was reasoned, and one run agrees.
- **The 152 ms is unexplained**: that run kept no logs, and no later change bears on it. In the two that did, sealing to
  serving took under 3 ms.
- Wrong guesses: that the standby's datagrams and turns would start slowly (it is probed as it connects, and learns the period
  with its pongs), and that the survivors' doors would be the limit (four threads took 2.4 to 3.3 cores).
- `Lane::take_back_frames` still copies the backlog on the core thread. It is at most the longest turn above, and was left.

## One account takes half

Nothing needed changing: p50 4.5 and 4.8 ms, p99 9.0 and 8.3 ms, on 6.8 and 7.5 cores. The account stays in the cache, and
the core threads together took no more than with ordinary traffic (2.0 and 2.2 cores).

## Overload

The cluster holds p99 10 ms up to nearly 4M/s (10.2 and 10.3 ms there), but decides 6.5 to 7.8M/s, with every core thread full.
Refusing was never the trouble: the doors took 4.1 to 4.7 cores, against 3.5 to 4.0 at 3M/s.

| Code | Before, offered, for | Decided | p50 | Refusal p50, p99 | Of a fair share | Normal after | Tool late, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A room that shrinks (tmpfs) | 4M, 10M, 3 s | 7.8M/s | 396 ms | 10.0, 28 ms | 85-254% | 1.7 s | 265 ms |
| A ration | 4M, 9M, 4 s | 6.6M/s | 279 ms | 2.6, 23 ms | 81-328% | never | 20 ms |
| Harder to lift | 3M, 9M, 6 s | 7.1M/s | 236 ms | 2.8, 27 ms | 84-222% | 1.1 s | 346 ms |
| Sooner to begin | 3M, 9M, 10 s | 7.0M/s | 124 ms | 2.1, 18 ms | 83-226% | 0.3 s | 120 ms |
| Kept through lulls | 3M, 8M, 10 s | 6.5M/s | 394 ms | 2.3, 12 ms | 84-178% | 1.0 s | 759 ms |
| The same | 3M, 8M, 4 s | 7.8M/s | 56 ms | 2.2, 7 ms | 91-144% | 0.7 s | 1 ms |

Memory was flat in the last three, whose ID memory was touched at the start. In the others it grew as IDs were remembered.
*Normal* asks for p99 10 ms in each 100 ms of a second, which 4M/s hardly keeps without any overload, as its bursts reach 8M/s.

**The rule of three times the free room is not fair among 500 connections.** It bites when a few hundred places are free,
and each slot's answers free thousands. The door now has a ration for each connection, scaled four times a second so that
the queue is about 60 ms long (`router/src/in_flight_limit.rs`). A trace of the third run shows it settle at 280 to 340 requests, and the
queue fall from 520,000 to 120,000. In a unit test, 480 gateways then get within 5% of their max-min shares.

**The real runs are still short of that.** The busiest gateway asks five times the mean, and gets it all until the ration bites,
which takes about a second. A failover's backlog must never be refused, and that is how long it takes to tell the two
apart. That was not all of 178%: see [the rations](../decisions/rations.md). Only reasoned about: an equal share of the room starves one busy gateway among
many idle ones, and a smaller multiple of the free room still swings with each slot's answers.

## The load tool

It topped out near 6.5M/s. A gateway is now drawn through a table and not by a binary search. Making, dealing, counting and
recording have a thread each. The clock is read once for a gateway's answers, and the client's record of a request is smaller.
At 8M/s the generator took 79% of a core and each of twelve senders 70%; at 9M/s, 94% and 78 to 93%. So **8M/s is near its limit**, and
in one of two runs at that rate it fell 759 ms behind, at a time when the nodes were slow too. Such lateness is in the waits, and in
the time to become normal. For more, use two parts. The generator is next: it is still one thread, at about 100 ns a request.
