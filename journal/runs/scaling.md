# Scaling: what broke at each size

This is the state of release 0.2. [thousand-processes.md](thousand-processes.md) and [datagram-budget.md](../decisions/datagram-budget.md) go on from here, and replace its turns and its idle costs.

A cluster of 128 shards runs as 266 real processes on one machine, and one of 256 shards in the simulator, under faults and with checked answers. On 193 small machines, 64 shards decided 3.2 million requests a second. What grew with the cluster was
work between every pair of processes: handshakes, pings, and above all a datagram in every slot from each router to each shard. Routers now serve many shards in turn, which trades a few slots of latency for a fixed
number of datagrams.

| Size | What broke | Mended by |
| --- | --- | --- |
| 33 shards on two cores | The nodes did not start. Later, handshakes starved, and `status` took serving shards for down. | Keys only for those that talk, one priority on a crowded machine, and a second call ([bugs.md](../bugs/early-bugs.md#66-nodes-did-not-start-on-two-cores)). |
| 64 shards, 32 routers | A router sent 49 datagrams in a slot and got 58, with about two requests in each. | [Turns](#routers-times-shards). |
| 64 shards | `init` took 61 s to look up 160 names that did not resolve yet. | Looking them up together: 30 s, as some still time out. |
| 128 shards | `status`, `dev` and `init` printed a line or more for each process, and `doctor` would have probed every link. | Summaries with trouble on top, and a sample of the links. |

## Idle processes

Before `f3db976`, 66 nodes [could not start on two cores](../bugs/early-bugs.md#66-nodes-did-not-start-on-two-cores). These are the figures after it, for idle clusters of real processes on one machine with 32 cores
that others were using. Slots were 20 ms long, and each figure is from one run of 4 s, as the median / the highest of the nodes.

| Shards | Routers | Threads | Descriptors | Memory, MiB | CPU, % of a core | Datagrams sent a second | Until all served, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 2 | 34 / 34 | 36 / 36 | 40 / 40 | 1.0 / 1.4 | 96 / 96 | 1 |
| 16 | 2 | 34 / 34 | 36 / 36 | 40 / 41 | 1.1 / 1.7 | 113 / 333 | 1 |
| 128 | 2 | 34 / 34 | 36 / 36 | 42 / 45 | 1.1 / 5.3 | 102 / 2,007 | 4 |
| 2 | in the nodes | 32 / 32 | 31 / 31 | 39 / 39 | 1.1 / 1.3 | 81 / 81 | 1 |
| 16 | in the nodes | 31 / 31 | 27 / 28 | 40 / 40 | 1.2 / 1.7 | 120 / 334 | 1 |
| 128 | in the nodes | 31 / 31 | 27 / 28 | 46 / 48 | 1.6 / 6.5 | 111 / 1,975 | 6 |

A router on its own had 13 threads and 33 descriptors at every size, took under 1% of a core, and grew from 6 to 10 MiB.

Two things still grow. A process keeps keys and a route for each peer that it talks to, which is about 20 KiB for each. And the seven nodes whose clocks all others follow are asked by
every process up to ten times a second: they are the highest figures above. With 1,000 processes each of the seven would answer about 10,000 datagrams a second.

## 128 shards under load and faults

One run, on 28 cores of a shared machine: 256 nodes, 8 routers, slots of 19 ms, data in memory, 50,000 requests a second for 40 s. Ten nodes (both of one shard among them) and a router were killed,
four nodes and a router were paused for 3 s, and later all 128 nodes of one replica set were. The check of all 2.1 million records found every promise kept.

| Command | Took |
| --- | --- |
| `status`, calm / with 16 processes down or paused | 0.13 s / 1.1 s |
| `wait`, after those were started again | 2.7 s |
| `backup` of 24 MiB under load / `--verify` | 1.1 s / 1.7 s |
| `feed` of 1.9 million changes | 3.8 s |
| `raise-memory` | 0.4 s |

**That run did not recover from the pause of the replica set** while the load lasted: p99 rose to 21 s, 1% of the requests were refused or unknown, and `wait` gave up after 60 s. A whole test suite was running beside it at a higher
priority, and the load average passed 2,000. A second run had the same load and that pause alone, with cores to spare: p99 was 1.1 s for one second, and about 0.2 s again after it. So we blame the neighbours, but have not proven it.

In the simulator, `--profile huge` (512 nodes, 2,000 gateways, a storm of faults) passed seeds 0 to 7. A run took 47 to 228 s and up to 1.9 GB, for 0.4 to 3.8 simulated seconds.

## Routers times shards

At the same load for each shard, a larger cluster has more routers *and* more shards, so each router's batch for one shard shrinks and its datagrams multiply. The options were:

- **Longer slots**, which `init` already chooses beyond 12 shards. That halves the datagrams once, and delays every hop.
- **A second level of routers**, each for a group of shards. It adds two hops and more machines to every request. Not built.
- **Turns.** A router sends small batches to at most 16 shards in a slot, and the others come first in the next. Nothing waits while few shards are busy. Setting `shards_per_slot` above the number of shards gives the old behaviour.

Turns alone would save nothing, because both ends of a session send a heartbeat in every other slot while they wait. So those are spaced by a round too.

These are single runs on one machine, with slots of 20 ms, 50 requests for each shard in a slot, a router for every two shards, and checked answers. The figures are medians over the processes, for one slot.

| Shards | Turns | A router sends / gets | Its core thread, µs | A replica sends / gets | Its core thread, µs | p50, slots |
| --- | --- | --- | --- | --- | --- | --- |
| 4 | not needed | 4.6 / 4.6 | 360 | 5.0 / 5.0 | 430 | 0.8 |
| 16 | not needed | 16 / 17 | 710 | 7.5 / 7.4 | 480 | 1.5 |
| 64 | off | 49 / 58 | 1,570 | 18 / 16 | 860 | 2.0 |
| 64 | on | 17 / 18 | 920 | 7.8 / 7.6 | 600 | 4.4 |

The simulator passed 2,000 seeds with `shards_per_slot = 1`, which makes its small grids take turns.

## Separate machines

One run of 8 s at each size, in the same minute, with the code of `22ba612` and so without witnesses. Each shard got 50,000 requests a second and 100,000 accounts, with slots of 1 ms and turns. Every replica had a virtual machine of
2 cores, and there was a router of 3 cores for every two shards. A quarter of the accounts were checked, and no answer was wrong, refused or unknown. Datagrams and CPU are medians over the processes.

| Shards | Machines | Decided a second | p50 / p99 / p99.9, ms | A router sends / gets a second | A replica sends / gets | CPU of a router / a replica, % of a core |
| --- | --- | --- | --- | --- | --- | --- |
| 16 | 49 | 798,000 | 10 / 38 / 82 | 12,100 / 12,300 | 5,200 / 5,000 | 45 / 41 |
| 64 | 193 | 3,185,000 | 17 / 65 / 129 | 12,500 / 16,700 | 6,000 / 4,800 | 45 / 40 |

Four times the shards decided four times the requests, at the same cost for each process. **But p99 was 1.7 times as long, and the aim is at most 1.5.** Turns explain up to 3 ms of that. The hosts withheld up to 0.95 of a core from
some machines, more of them in the larger run, and each run had one false eviction. A mistake in our script used up the time for the machines, so 4 shards, repeats, and 64 shards without turns were not run. **Whether turns help
or hurt latency on separate machines is therefore not known.** `init` still chooses slots of 2 ms at these sizes, with which a round takes twice as long.

## More memory

Budgets decide answers, so they must change at one position of the log.

- **A rolling restart with a larger setting** was rejected by reasoning: between the two restarts, one replica would open an account that the other declines.
- **Rebuilding the tables at that position** would stop the shard for seconds.
- **Reserving address space for four times the setting**, and raising only the limits by a logged command, is what we built. It costs two bits of each hash in the tables, and the sizes of pages and buckets stay those that suited
  the first budget. Its cost in speed was not measured. Raised budgets are a part of their own in a checkpoint, so older checkpoints and backups read as before.

The command has no stored response, as it must work when the idempotency table is full. That is safe because it only ever takes the larger of two sizes.

## Left open

- **Splitting shards** is not built, and nothing has run on 1,000 machines, or at 30 million a second.
- **With etcd, a restart of every node could set slot clocks back by up to 1 s** ([finding 33](audit.md); [since fixed](../bugs/early-bugs.md#a-restart-with-etcd-set-slot-clocks-back)). A node that hears etcd before any peer took the earlier of its own clock and etcd's, which is rounded down. We read
  the code for what that can change. A shard's first slot lies after its cut, so its ledger time does not run backward, and it waits instead. The feed and backups go by committed entries. What is left is the order of positions on different shards,
  and holds that expire up to 1 s late by the wall clock. No answer is wrong. A fix would ask etcd again until its second changes, which delays every start by up to a second, so it was left.
