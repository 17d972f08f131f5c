# How does a replica tell an overloaded shard from a slow peer?

**[grown-load.md](grown-load.md) extends this rule to senders that wait for their answers.**

**Answer.** By whether the demand has grown or the answers have fallen. Routers tell the sequencer what they refuse. While they refuse, and the shard still answers as much as before, nobody counts as slow.
**Date:** 2027-01-08. **Status:** stands.

## The problem

Under overload a healthy replica was evicted as slow, and goodput fell from 1.8 to 0.5 million a second. The rule excused a peer only while the judging replica had a backlog of its own. But if the peer's disk or feed is the limit, the queue consists
of frames that wait for the peer, and the judge has none.

We did not see the eviction again on real processes, with either build. `overload-looks-slow.txt` shows it in the simulator: without the new rule, the peer is evicted after half a second.

## The options

| Option | Why not |
| --- | --- |
| Do nothing. | The survivor gets all gateways and a joiner, just when it has least to spare. |
| Excuse a peer while many requests are unanswered. | A peer that is really starved at the peak builds the same queue, and would stay for good. |
| Remember the judge's own backlog for a second. | A judge that is always a little faster never has one. |
| Excuse a peer whenever routers refuse. | A slow peer causes refusals too. |

The rule that we chose adds one condition to the last option: the shard must answer about as much as it did before the refusals began. Its price is that a member stays if it only limits a load that has grown. Nothing that the other replica sees tells that from an overload.

Our first version went by refusals alone. But routers refuse only once a queue has built up, which can take longer than the 250 ms after which a member is slow. So a queue that is growing under more requests than usual excuses a member too. That excuse lasts for only 50 ms, or
ordinary bursts would protect a slow member for good.

## Goodput

Each replica was kept to two cores of a shared and very busy machine, so that the load tool could outrun it. These are single runs with 4 s of overload, the feed on, and clean checks. [The raw results](../data/parcels.md#overload) have the command.

| Build | Offered | Decided | Unknown | p99 of refusals | Evictions |
| --- | --- | --- | --- | --- | --- |
| New | 3.5 million a second | 3.12 million | 0 | 55 ms | 0 |
| New | 8 million | 2.63 million | 0 | 284 ms | 0 |
| New, with the quick failover and the log in memory | 8 million | 2.88 million | 0 | 80 ms | 0 |
| `3aefa8f8` | 8 million | 2.52 million | 21,490 | 1,365 ms | 0 |

So 84% of the goodput was kept at 2.6 times the capacity, against an aim of 90%. All four cores were full, so each refusal took time from the ledger. A refusal costs the I/O thread about 100 ns, of which admission is about 30. The rest is mostly the cipher and copies on
the stream. A decided request costs the nodes about 1,100 ns.

With one core for each replica, and an earlier build of that day, 4 million offered left 0.7 million decided where 1 million had been carried. At 8 million offered the gateways lost patience and dialled again, and 2.1 million requests ended as unknown. An I/O thread that cannot even read all that is sent
has no way yet to make gateways send less.
