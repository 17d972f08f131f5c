# What should the core thread do itself, and where does the peak's time go?

The slow growth of the crew was later [taken back](quick-crew.md), as it doubled the p99 at lower rates.

**Answer.** The core thread lends its ledger to another thread for bursts and backlogs, reviews a calm epoch once in a slot, and has fewer I/O threads beside it. At 3 million a second the median fell from 6.4 ms, in one run on another machine of the same kind, to 5.1–5.5,
and the cores from 10.2 to 9.6. **p99 stayed at about 12 ms, so the targets of 10 ms and of 5 cores are missed.** Lending from 16 KiB, one shard carries 3 million at a p99 of 16 ms, and two carry 5 million at 18.
**Date:** 2027-01-08. **Status:** stands. It follows up the next steps of [whole-cluster-speed.md](whole-cluster-speed.md).

## The problem

At 3 million a second, two shards took 10.3 cores, with a p50 of 6 ms and a p99 of 15. [The floor](floor.md) takes 5 cores, with 4.1 and 6.5 ms. Each core thread was 87% busy, so a burst queued there.

[The raw results](../data/core-thread/results.txt) have every run and the commands. Each series had a virtual machine of 32 cores to itself, with 20 million accounts, 2,000 gateways, the feed and runs of 6 s.
The *busy machine* is one that we shared with many builds. **Most variants ran only once or twice, and equal runs differ by over 1 ms at p99.** No checkpoint ended within a run, as far as we know.

## Where the median goes

[stages.patch](../data/core-thread/stages.patch) notes when each slot reaches each stage. These are differences between the stages' medians, in µs, from one run each of the second series.

| From one stage to the next | As in 0.2, with a slower crew | Calm reviews, and no needless turn | And the ledger always lent |
| --- | --- | --- | --- |
| A read begins, until the slot closes | 460 | 460 | 480 |
| The peer's frame comes, and the entry is logged | 170 | 190 | 200 |
| It is synced, and the core thread knows | 730 | 630 | 640 |
| Both replicas' results are compared | 280 | 170 | 270 |
| The verdict reaches the router | 290 | 70 | 100 |
| The answer is sent | 450 | 520 | 620 |
| Inside the servers | 2,380 | 2,040 | 2,310 |
| The gateways' median | 5,730 | 5,510 | 5,640 |

Of the other 3.3 to 3.5 ms, 2 are half a send window and 0.5 are half a slot, as in the floor. We put the rest down to the load tool's rounds, which last about 0.4 ms, and to reads that miss their slot.
So the floor has 1.6 ms for all its work and we have 3.1, and no one stage makes the difference.

## What we changed

**A calm replica reviews its epoch once in a slot.** It used to refresh its report twice and go through its peers' on every turn. It also took a second turn after every output, even with nothing to apply.
Together these took 0.1 to 0.2 ms off the median. They saved no cores: the core threads took 3.24 and 3.31 before, and 3.28 and 3.29 after. Reviews alone gave 3.24 against 3.30.
We first skipped the reading of wall clocks too. The simulator then caught a slot confirmed beyond the limit of Rule 5, so that stays on every turn.

**The crew grows after 16 ms without rest, in place of 4,** and at once when the send windows lengthen. Bursts had kept 16 threads at work where 8 do. The routers fell from 5.8 to 6.2 cores to 5.1 to 5.4.
Those are two machines, but fixing the crew at 8 on the first gave 5.35 too, and 0.3 ms less at the median. A load that rises without changing the windows now waits longer for its threads.

**A replica lends its ledger to another thread for large runs of entries.** The ledger moves as a value, so nothing is shared, and the simulator makes loans outlast epochs.
A ledger behind a lock would have been less code, but the simulator could not have run it. One that lives on its own thread would have had to take checkpoints and the feed with it.

| The ledger is lent | p50 ms | p99 ms | p99 ms inside the router | Cores |
| --- | --- | --- | --- | --- |
| Never | 5.7, 5.5 | 16.1, 13.0 | 12.3, 7.7 | 9.8, 9.8 |
| From 16 KiB, so nearly always | 5.8, 6.1, 5.6 | 12.1, 12.1, 11.5 | 6.7, 7.2, 6.7 | 10.1, 10.5, 10.2 |
| The same, with 3 s stolen | 6.7 | 14.4 | 9.2 | 10.6 |
| Never, with one shard (first series) | 13.6 | 42.5 | 41.0 | 7.9 |
| From 16 KiB, with one shard | 5.4 | 15.8 | 12.3 | 8.2 |
| From 16 KiB, with two shards at 5 million | 7.8 | 17.8 | 12.3 | 12.1 |
| From 16 KiB (third series) | 5.6 | 12.8 | 8.2 | 10.2 |
| **From 60 KiB** (third series) | 5.5, 5.1, 5.4 | 12.9, 11.7, 12.1 | 8.2, 7.2, 7.2 | 9.7, 9.5, 9.6 |

Lending raises what a shard can carry, but lending every entry costs half a core and a little at the median. So it begins at 60 KiB, which two shards reach only in bursts.

The ledger also fetches a batch's commands before it reads them. In a profile on the busy machine, waiting for them took 13 of its 223 ns on the ledger thread. We have not timed that change alone.

**The client sends at the start of a round,** and hands over each answer as it is read. In three runs each, the median outside the servers fell from 3.41–3.47 ms to 3.24–3.38. That helps only a thread with many gateways, such as the load tool's.

## Where the core threads' time goes

These are the four core threads together, in the last default run of the third series.

| Part of a turn | Cores |
| --- | --- |
| Applying the entries that are not lent | 0.94 |
| Sending datagrams, which wakes their receivers | 0.47 |
| Receiving them | 0.33 |
| Waking the I/O threads and the log's | 0.29 |
| Merging and logging entries | 0.17 |
| Ticks, clocks and reviews | 0.17 |
| The rest | 0.26 |
| Outside the turns, mostly in going to sleep and waking | 0.32 |

## What did not help

| Option | What we saw |
| --- | --- |
| Pinning each busy thread to a core | With the ledger on the core thread, p99 was 13.0 to 14.1 ms against 11.5 to 13.6, on the same cores. |
| Spinning for 50 µs before the core thread sleeps ([patch](../data/core-thread/spin.patch)) | It took 0.3 cores more, and gained nothing. |
| Send windows of 5 ms | They saved 0.6 to 0.9 cores, at a p50 of 6.1 and a p99 of 15.1 ms. |
| Prefetching a round's gateways in the client ([patch](../data/core-thread/prefetch-gateways.patch)) | The load tool took 9.7 and 10.1 cores against 10.1 and 10.3, which is within the noise. |
| Batches of 256 in the ledger | `ledger_speed` took 89 to 128 ns against 99 to 169 on the busy machine. A very slow batch then outlasted the crash timeout in a scenario. |
| Four shards at 6 million a second | The machine was full, and the load tool sent 98 ms late. |
| Ignoring datagrams in sleeps of under 170 µs | It saved a tenth of the turns, and no cores. |
| Reading and forwarding 0.1 to 0.2 ms later | Half of the requests missed their slot, and the median stayed at 5.5 ms. |
| No feed, as a bound | It saved 0.3 cores, and p99 was 13.7 ms. |
| mimalloc, and sleeping in naps of 100 µs | One run each on the busy machine showed no gain. The naps took more cores. |

## Wrong guesses

- That the floor's packets are cheaper because its gateways share sockets. With a connected socket for each gateway ([patch](../data/core-thread/own-sockets.patch)), it took 5.0 to 5.1 cores in place of 4.8 to 4.9.
- That small duties took 1.4 cores which could simply be saved. Removing most of their calls saved nothing that we could measure.
- That a ledger thread would let one shard carry the peak. It does carry it, on 2 cores fewer, but the ledger takes over 200 ns for a request, so bursts of 6 million a second queue for it.
- That `send_window_budget_per_s` was ignored. It counts for each router, and each of four gets 122,000 messages a second with the longest window allowed. A lower budget changes nothing unless `longest_send_window_micros` rises too.

## What is left

- **Gateways' pings may make part of the tail.** With no fault, the routers write to gateways' streams 6,000 to 9,000 times a second. In one run, gateways suspected a node after 30 ms in place of 12. That halved those writes,
  and gave a p99 of 11.1 ms and a p99.9 of 14.6, against 11.7–12.9 and 17–19. It would slow a failover, so we did not take it. Even at 2 million, p99 was 10.7 ms, of which the router saw 5.6.
- **Wake-ups and datagrams between nodes** take about half of the core threads. The floor's workers wake only by timers.
- **One shard with two ledger threads** would save 2 cores and a hop, if the accounts' undo records, the IDs and the snapshots can be divided by bucket.
- **A full machine is slower at everything.** With 2.5 fewer cores busy, the routers took 8% less for the same packets, and the load tool 6% less. The floor and its load keep 13 cores busy and we keep 20, which may explain much of the routers' excess.
