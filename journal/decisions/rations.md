# The door's rations: one slow shard, and fairness

> The shape of a ticket, and the two passes over a batch, were replaced by [parcels](parcels.md). The rules of fairness stand.

## One slow shard got the others' requests refused

The door counted each connection's requests over all shards. Those that waited for a slow shard used up its share, and the door
then refused whatever came next. A test showed it first: with one shard not answering, three requests of three for the other were
`overloaded`. So did real nodes, on a busy machine: 2 × 2, 200 gateways, and 400,000 a second for 4 s, of which one account took
half, with frames of 2 KiB so that its shard alone was short.

| | Decided, of the healthy shard | Of the short one |
| --- | --- | --- |
| One room | 81.1% | 80.9% |
| A room and a ration for each shard | **100%** | 79.0% |

The ticket now names the shard, in bits taken from the keeper and the seat. The door reads each batch twice, so that it touches a shared
counter once for each shard in it and not for each request. A shard's room is an even part of the whole, but at least a quarter.
A gateway's own `max_outstanding` is still over all shards.

## 84 to 178% of a fair share

It was both the measure and the door.

**The measure** shared out the whole overload at once, over all shards. But nobody is refused for the first half second or more,
which it takes to tell an overload from a failover, and the busiest gateway, at five times the mean, gets all that it asks meanwhile.
Nor is a shard that has room anything to be fair about. The two runs above, from the same answers:

| Shares worked out over | One room | A room for each shard |
| --- | --- | --- |
| Everything (the old measure) | 89-155% | 83-197% |
| Each shard | 89-155% | 90-124% |
| Each shard, leaving out the first 1.5 s | 94-107% | 93-103% |
| Each shard in each 250 ms | 97-106% | 97-103% |

`bench` now gives two figures, both by shard: second by second, and over the whole. Its first second still holds the onset.

**The door.** In those runs each lane had a bottleneck of its own. At the real ceiling all lanes queue for one core, which the old
unit test, with one lane, did not show. Each lane scaled its ration until its wait was right. But all see the same wait, so
*any* rations that add up to it are stable, and each kept what the onset had happened to give it. Worse, a ration was cut again while
an old queue still drained, and then lifted because too little was answered. A model of four real rationers on one queue shows both.
These are the decisions a second of four equally greedy gateways, one on each lane, once settled:

| Offered | Before | Now |
| --- | --- | --- |
| Twice the ceiling, evenly | 2,660 to 5,530 | 3,480 to 3,550 |
| 1.25 times, with the load tool's gateways | 3,460 to 6,180 | 4,110 to 4,130 |
| Twice, but one lane's gateways begin 3 s late | 940 to 5,550 | 3,500 to 3,570 |
| Five times, unevenly over the lanes | Never settled; 365 ms of queue at the end | 3,200 to 3,280; 64 ms |

Now a request is timed through the queue, the ration is scaled from what was held when it came, and a lane with a smaller ration accepts a
longer wait, which pulls all lanes together (`router/src/quota_controller.rs`). At first a lane with no refusals gave up its ration while the
others were still overloaded, and then took twice its share for a second and more. It now keeps it while there is a queue.

**At the real ceiling** the gain is small. These ran in turn on a quiet machine: 2 × 2, 2,000 gateways,
2M accounts, data in memory, and 8M/s for 4 s between two spans of 3M/s. A tenth of the accounts were checked, clean.

| | Decided | p50 | Normal after | Share, by second | Of the whole | Tool late, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 7.1M/s | 141 ms | 1.3 s | 89-161% | 83-214% | 181 ms |
| Now | 6.9M/s | 90 ms | 0.1 s | 92-148% | 85-210% | 58 ms |
| Before (hardly overloaded) | 8.0M/s | 14 ms | at once | 99-104% | 99-109% | 0.3 ms |
| Now | 7.4M/s | 61 ms | 0.1 s | 91-121% | 85-204% | 0.5 ms |

So real runs do not yet show the model's fairness. That the onset is to blame is a guess from the smaller runs; a longer overload would tell.
Both new runs also decided less than the old one before them. Two pairs cannot say whether that is the ration or the ceiling's own swing.

A lane that never saw the overload begin still has no ration until its own queue grows. Only reasoned about: rationing whenever the wait
is long would cure that, and would refuse requests for a slow disk or a starved host, which today only wait. Telling rations
to other lanes would be exact, at the price of a new field in every frame.
