# Why did the peak not hold for ten minutes?

**Answer.** Most likely because the feed could not keep up once syncs took 8 ms. Slow syncs bring back the refusals and the evictions of that run, and the feed no longer depends on them. We never saw the failure again by itself,
so this is an inference. Nothing grows worse with time. Most of the remaining bad seconds come when the host takes cores away.

**Date.** 2027-01-08. **Status.** It stands. [grown-load.md](grown-load.md) is about the opening of accounts and about overload.

## The problem

[One run of ten minutes](whole-cluster-speed.md#at-full-size) refused 1.1% of its requests, with two evictions and a sync of 426 ms. Inside the routers p99 was 328 ms. Nobody had kept its time line.

    python3 journal/data/steady-peak/timeline.py target/release/clockwork --seconds 600 --history-share 0.003

This prints the nodes' metrics and the host's counters beside the latency. Each run had 32 cores to itself, on a shared host. [The raw lines](../data/steady-peak/runs.txt) have excerpts.

| 3 million a second | Length | Refused | Evictions | p99 | The median and the worst 10 s | Longest sync | Stolen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Release 0.2 | 300 s | 0 | 0 | 23 ms | 14 and 37 ms | 41 ms | 81 s |
| With the changes below but the quota's | 420 s | 0 | 0 | 21 ms | 13 and 66 ms | 27 ms | 61 s |

The second run refused 6,568 requests in the first second of its warm-up. Of its 42 windows, 39 had a p99 of 11 to 18 ms. In the worst seconds of the first and the last, the host took 1.2 and 10 cores.
The other one, with 38 ms, fell in a checkpoint, and we do not know its cause.

## The suspects

| Suspect | What the time line shows |
| --- | --- |
| Forgetting IDs, and the room for them | Nothing changes when the table fills, at 150 s. |
| The end of the log's first lap | At 275 s the writes fall from 366 to 248 MB/s, and nothing else changes. |
| Removing files | Two checkpoints discarded over 2 GB each. The longest sync was 12 ms, as at other times. |
| Page faults | About a thousand a second or fewer. |
| Checkpoints | For 15 s in every 73, a core thread is 90% busy in place of 77%. That usually adds 1 to 3 ms at p99. |

So all our guesses were wrong, or small. Spreading a checkpoint over more time might win those milliseconds, but a restart would replay more of the log. We did not try it.

## The cause

Reading the code for whatever must keep up with the log found it. The log writes more for each sync when syncs are slow. The feed synced each 256 KiB, and at the peak a node's feed takes 33 MB/s.
So it fell behind once a sync took 8 ms, and [these hosts have such spells](disk-tails.md#the-tail-needs-half-a-minute-to-show). After some seconds 256 MiB wait, and the replica takes no more entries. Routers then refuse, and its peer finds it slow.

    journal/data/steady-peak/slow-syncs.sh target/release/clockwork

This offers one shard 1.5 million a second for 10 s, while every sync takes 25 ms. The first two builds took turns on 12 cores of a busy machine. [Every check was clean.](../data/steady-peak/slow-syncs.txt)

| Build | Refused, of 15 million | p50 in ms | Runs with an eviction |
| --- | --- | --- | --- |
| Release 0.2 | 6.9, 6.0 and 6.4 million | 296, 1,585, 377 | 2 of 3 |
| The feed and the stamps | 167,000, 196,000 and 0 | 48, 50, 49 | 0 of 3 |
| And the test for a growing queue | 492,000, 408,000, and four times 0 | About 50 | 0 of 6 |

- **The feed** now only starts the writeback of each 256 KiB, and syncs once for a file of 16 MiB. Syncing less often without that would leave megabytes for the log's sync to wait behind. A backlog is encoded on up to three threads.
- **The stamps** of the log's first lap had the same fault, at 1 MiB for a sync. A job now makes up for what its lead has lost. We did not measure that alone.
- **The quota.** Behind a slow disk, two bursts could pass for an overload, and the quota's own refusals then kept it in force. A router now also demands that the shortest queue of a window has grown. A unit test shows that case, but these runs
  are too few to show a gain, and some still refused 3%.
- **A quota that was left over** caused those. The step at the load's start begins a quota, which lapses after a calm second. If the disk slows within that second, the quota chases a latency that it cannot shorten.
  With the fault near the start, four runs of six refused until their end. A quota that refuses under a sixteenth now allows 250 ms, as it does for any slight overload. Two runs of six then refused, for at most 1.6 s.

## Witnesses and the disk

A witness's log was as large as a replica's, 12 GB here, and `bench` left no room for it. Witnesses now share an eighth of the free disk, which lasts over two minutes of the peak. The long log is 1.25 times `id_memory` in place of 1.5.
We kept the reservation, as a witness that finds its disk full later stops its shard. A unit test adds up the sizes; no run at full size had an eviction.

## Bytes

| For each request, on both replicas together | In the log's first lap | Afterward |
| --- | --- | --- |
| The logs | 78 | 39 |
| Checkpoints, at 2.5 GB in 73 s | 11 | 11 |
| **Without the feed's 44** | **89** | **50** |

So the target of 55 holds once the ring has come round, and the 76 that we reported was a mean over both. We again found no way to [do without the stamps](long-syncs.md#the-first-lap): a parity page would mend one zeroed page of the last batch, but not more.

## Hard patterns

These ran once each for 5 s, with 10 million accounts and the ledger on its own thread, on an older processor. **None held 10 ms,** and none had a refusal or an eviction. The host was too busy to rank them.

| At 3 million a second | p50 and p99 in ms | Stolen |
| --- | --- | --- |
| Three replicas | 8.4, 22 | 0.6 s |
| One account takes half | 9.6, 27 | 14 s |
| Even access | 9.6, 21 | 12 s |
| Gateways flush together | 9.8, 27 | 15 s |
| A hold on every account | 7.9, 19 | 8 s |
| A control on every account | 11.9, 26 | 17 s |

The worst is a step up from a lull. On that host, which could decide only 3.5 million a second, 746,000 requests were refused in the 5 s after it. At half the size (`data/steady-peak/steps.sh`) nothing was refused, and p99 was
22 to 45 ms in the first 100 ms. The mean inside the routers was 3 to 9 ms then, so much of that wait comes before a request is read. It is not fixed.
