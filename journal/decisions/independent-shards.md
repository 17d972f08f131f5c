# Independent shards behind routers

In the first design every slot waited for every node, so one slow machine delayed most requests and the cluster could not grow past a few dozen machines.
We made each shard a slot-ordered group of its own, and put routers that store nothing in front of them. A stuttering node now delays 13% of
requests instead of 75%, and separate machines are faster by about a fifth at the median; but the tail there is hardly better, and bulk loads are worse.

"0.1" below is [release 0.1](../runs/release-0.1.md), the last of the first design. A grid of 2x8 is two replicas of eight shards.

## The problem, and how we knew

Every node was a sequencer for every shard, and a slot was complete only when all of them had spoken. That was correct, and it carried the peak. These figures
are of `54921b7`, shortly before 0.1:

| Trial | Result |
| --- | --- |
| One machine, 2x8, one node stopped for 30 ms of every 40 | 74 to 76% of *all* requests took over 10 ms. |
| The same, one node killed | Every request that was due in the next 15 ms was delayed. |
| Separate machines, 2x8, 60 GB, 3.3 million a second | p50 18 ms and p99 53 ms. A kill stalled the cluster for 178 to 461 ms. |
| The same on noisy hosts, for a minute with seven pauses | 57 changes of epoch, each of which stalled every shard. 0.5% were refused. |

We also had a *floor*: a small program that sends a topology's packets and does its syncs, with no ledger and no cipher. For the first design it gave p50 12 to 25 ms
and p99 32 to 60 ms, the same as the real system. So no tuning of our code could help. The arithmetic says why. If each machine is late in one slot of a thousand, then 1.6% of slots
are late with 16 nodes and 63% with 1,000. Frames also grow with the square of the nodes.

The barrier bought nothing that a payment needs. A request touches one account, and linearizability is local: if each shard is linearizable, so is the ledger.

## The options

| Option | Floor, p50/p99 in ms | Verdict |
| --- | --- | --- |
| Keep the barrier, and tune | 12/33, 14/32, 25/58, 22/60 | We were already at this floor. |
| Keep the barrier, with 16 routers in front of 2x4 | 9.3/20, 9.2/20, 8.8/21 | Faster, but one slow replica still delays everybody. |
| A separate tier of sequencers | Not run | More hops, and a slow sequencer still delays every shard. |
| Gateways send straight to the shards | Not run | A packet for nearly every request, and packets are what is scarce. |
| Commit on any two of three logs | Not run | That is voting, and it does not hide a slow sequencer. |
| **Independent shards, routers inside 2x8** | 11/23, 14/32 | **Built.** |
| **Independent shards, 16 routers in front of 2x4** | 7.8/23, 7.9/18, 9.6/22, 14/44, 9.0/22 | **Built.** |

## What was built

[docs/internals/protocol.md](../../docs/internals/protocol.md) has the rules. The choices that mattered were these.

- **One schedule that needs no agreement.** A slot's number is Unix time divided by the slot's length. Shards compare positions without ever having spoken, and a new epoch
  proposes no time, so a whole class of faults of [ledger time](ledger-time.md) went away.
- **A router holds nothing that safety needs.** It numbers each attempt, and a replica takes an attempt at most once. A router reports a refusal only if every attempt was refused.
  When a replica fails, the router sends again, and the idempotency table makes that harmless.
- **Order across shards comes from waiting, not from messages.** A command never enters a slot that has ended, and an answer is held until its slot's end plus the skew bound.
  [one-time-for-all-shards.md](one-time-for-all-shards.md) tells how the clocks are kept that close.
- **One value for the server and the simulator.** `router::Process` joins a router to an optional replica, and does no I/O. The simulator's stand-in for the request path is gone
  ([deterministic-router.md](deterministic-router.md)).
- **Reconfiguration is one state machine, and every timeout is in one table.** The doubling failure timeout, the gathering of joiners and three of the proposer's waits are gone. One back-off is left.

## What the first design could promise, and this one cannot

**Positions followed real time across shards, whatever the clocks did.** Now they do so only while the clocks are within the skew bound, 0.5 ms by default. No answer depends on that
order, but a reader of the feed can see it ([guarantees.md](../../docs/concepts/guarantees.md#the-promise-that-needs-clocks)). In one campaign the checker needed that excuse in none of 700 seeds without
faults, and in 179 of 4,000 with them.

There are three smaller costs. Every answer waits for the skew bound, even on a cluster with one shard. An idle shard must commit empty entries before the feed can pass it, which delays the feed by up to 0.1 s
([feed-across-shards.md](feed-across-shards.md)). And data folders of 0.1 can be carried over only by a backup and a restore.

## Against release 0.1

Runs alternated with 0.1 on the same hardware, and every check of the answers was clean. Latencies are in milliseconds. The raw runs are in
[data/second-design-one-machine.md](../data/second-design-one-machine.md) and [data/second-design-machines.md](../data/second-design-machines.md).

**One bad node.** One machine, 2x8, 400,000 requests a second from 320 gateways, three runs of each. `testing/harness/scripts/isolation` repeats them.

| | 0.1 | Second design | Target |
| --- | --- | --- | --- |
| A node is stopped for 30 ms of every 40: requests over 10 ms | 72.9, 74.6, 74.8% | 14.5, 11.9, 13.2% | At most 25%: met |
| A node is killed: p99 of requests that touch neither its shard nor its router, before the kill | 11.3, 10.6, 10.1 | 10.0, 10.1, 12.4 | |
| The same, in the first 100 ms after it | 61.1, 63.9, 60.6 | 8.6, 8.3, 9.1 | Within 20%: met |
| The same, in the first second | 51.9, 55.0, 50.8 | 9.9, 10.4, 11.6 | Within 20%: met |
| The slowest request of all | 63 to 67 | 63 to 67 | |

The first row was measured with a build shortly before 0.1, and all rows before the last tuning.

**One machine at the peak:** 2x2, 3 million a second, 2,000 gateways. The target was p99 and cores no worse than 0.1's.

| | p50 | p99 | Cores |
| --- | --- | --- | --- |
| 80 million accounts, 0.1 | 10.8, 11.5, 10.0, 7.7, 17.0 | 36, 26, 25, 16, and one run with refusals | 10.9 |
| 80 million accounts, second design | 14.9, 9.6, 9.2, 7.8, 9.2 | 32, 21, 35, 20, 25 | 10.9 |
| 10 million accounts on a quieter host, 0.1 | 6.4, 6.3, 6.8 | 11.5, 11.0, 12.5 | 10.7 |
| 10 million accounts, second design | 7.0, 7.6, 7.1 | 12.3, 13.1, 11.8 | 10.6 |
| 10 million accounts again, 0.1 | 6.9, 7.9, 8.9, 6.6 | 13.0, 15.3, 17.0, 11.7 | 10.9 |
| The same, second design as committed (`225779b`) | 7.5, 9.0, 8.0, 7.8 | 13.2, 15.9, 14.5, 14.1 | 11.1 |

At full size the noise hides any difference. On quieter hosts the second design is 0.5 to 0.7 ms slower at the median, and as committed it takes 2% more cores, so the target is narrowly missed. We blamed the wait for the skew bound, but removing it gained nothing, and neither did closing slots or sending earlier.
Letting a router send at once, and not at its tick, won two rounds of three; it is the next thing to try.

**Separate machines at full size:** 60 GB, 3 million a second, 2,000 gateways, 129 cores for each design. 0.1 ran as 2x8, and the second design as 2x4 behind 16 routers.

| p50 / p99 | Runs | Second design, as a share of it | Target |
| --- | --- | --- | --- |
| Second design | 11.5/24.4, 11.5/28.6, 12.2/43.8, 11.4/24.8 | | p99 of 10: **missed** |
| 0.1, beside a starved machine | 18.7/52, 19.7/61, 20.8/61 | 0.58 and 0.44 | Not a fair comparison |
| 0.1, with hosts as quiet as ours | 14.2/29 | 0.81 and 0.92 | 0.7 and 0.6: **missed** |
| The floor, in the four runs in which it kept up | 9.7/20.5 at the median | 1.19 and 1.31 | 1.25: met for p50, **missed** for p99 |

At the peak, a killed router cost its own gateways 65 ms. A killed node cost its shard 127 ms, while the slowest request on any other shard took 31 ms.

**Where it loses.** With fewer, larger shards, all of a shard's commands cross one link, which carries seven times as much as a link of 0.1. Opening the 80 million accounts lost tens of thousands of datagrams on it. It took 251 and 365 s against 75 s,
and live replicas were evicted. Beside a starved machine, the untuned p99 was 62 to 271 ms against 32 to 44.

**That is not mended, and the cause of the evictions is not known.** We blamed the lack of congestion control, and tried a fixed window of 2 MiB, which changed nothing, and then a window like TCP's. That cut retransmissions a hundredfold, and
opened accounts three times as fast over a link of 50 Mbit/s. But one shard alone evicted nobody with or without it, and with 1% loss over a round trip of 20 ms it left 360,000 to 1,009,000 of 3 million requests undecided, against 0 to 143,000.
It is in `e7b1338`, and `f5ceee3` removed it. The next steps are to repeat the full-size opening while recording each node's pauses, and to try a window that follows delay and not loss.
We since did both ([congestion.md](congestion.md)), and [alternated with 0.1](../data/alternating-machines.md) at full size.

We keep the second design. It is better at what it was made for, which is confining a fault and growing past 64 nodes, and it is faster on separate machines at the median.

## First trade-off: who sequences a shard's commands

In the *symmetric* form, every replica sequences for the routers near it, and answers them itself. In the *chain*, routers send only to the first replica, the head, and the last one, the tail,
answers. The tail knows that an entry is on both disks one hop sooner than the head does, so the chain should save half a round trip.

| p50 / p99 in ms | Symmetric | Chain |
| --- | --- | --- |
| One machine, 10,000 a second (p50 only) | 2.10, 2.09, 2.07 | 2.16, 2.16, 2.05 |
| One machine, 3 million a second | 7.31/12.6, 7.34/12.7, 7.24/12.3 | 7.11/11.9. Two more runs left requests unanswered. |
| Separate machines, 2x4 behind 16 routers | 13.9/24.0, 13.3/23.3 | 13.6/25.8, 14.4/27.3 |
| The same beside a starved machine | 20.1/61.6 | 23.6, with 1.7 million requests refused |

The two failed runs on one machine came from a bug of ours: a router sent to the head before the tail had a session on which to answer. We fixed it, and did not repeat those runs.

**We kept the symmetric form.** We had expected the saved hop, over 1 ms on these machines, to show. It did not, and we have not established why. The chain does put all of a shard's commands on one flow in one direction, where the symmetric form has half in each,
and that link is the weak point. It also needs a router to resend everything whenever either end changes. Both forms are in `d4f06ca` (`--set chain=true`), and `9adbcc2` removed the chain.

## Second trade-off: where routers run

| p50 / p99 in ms, at 3 million a second | Inside every node | On their own |
| --- | --- | --- |
| One machine, 2x2; four routers | 7.0/12.3, 7.6/13.1, 7.1/11.8 | 12.6/32.0, 8.3/14.6, 8.0/13.9 |
| Separate machines, 129 cores: 2x8, or 2x4 behind 16 routers | 16.6/37.5, 16.6/31.3, 16.4/41.2, 17.0/31.6 | 11.8/26.5, 12.1/51.4, 12.9/28.0, 13.1/23.7, 12.9/56.4 |

**Each wins in its own place, so both stay.** On one machine, a router of its own is only a further process and a further hop. On separate machines it keeps the gateways' packets off the replicas, and
half as many replica machines are then enough. Routers inside 2x8 were no faster than 0.1. So the router is built in by default, and `init` advises routers of their own for a large load. There is no losing code to remove, as both run the same `router::Process`.

## What failed, and our wrong guesses

- **We guessed that the protocol would shrink** when it lost a dimension. It grew from 7,670 to about 9,100 lines, tests included. Membership did get shorter, but the sessions with routers and the steering of clocks across shards
  took more than that saved.
- **We guessed that shards' clocks would agree by themselves,** as each follows its machines' wall clocks. The simulator showed them up to 18 ms apart with no fault at all. With etcd, whose clock gives whole seconds, an audit
  of real processes saw positions 49 ms out of order. Steering across shards then let one shard's bad clock stall another, until it went by a vote.
- **We argued that a member which ends every epoch must be left out in the end.** The argument was wrong, and the simulator found the run. A member that is blamed twice running is now left out.
- **A replica that no router could reach could win the swap,** which left a healthy shard that served nobody. The first design could not have this fault, as the replica was the router.
- **We guessed that the default skew bound of 0.5 ms would do everywhere.** On separate machines 8 of 5,124 readings were over it, and the largest was 0.72 ms. `init` now writes 1.5 ms for a network.
- **Our first script for the kill** put requests in the wrong shards, so its first figures for "untouched" requests were thrown away.

[bugs.md](../bugs/early-bugs.md) lists these and the other bugs, each with the scenario that pins it.

## Prior work

Herlihy and Wing (1990) showed that linearizability is local. Holding an answer until the clocks' uncertainty has passed is Spanner's *commit wait*; unlike Spanner, we let no answer depend on it.
The chain is van Renesse and Schneider's chain replication (2004). Shards of f+1 replicas whose membership is kept by an outside authority are as in Vertical Paxos, PacificA and FoundationDB.
Calvin and Derecho merge many sequencers slot by slot, as the first design did for the whole cluster and this one does within a shard. Routers without state in front of shards are common; Vitess and mcrouter are examples.
