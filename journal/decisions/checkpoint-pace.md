# What does a checkpoint do to the slowest requests, and what else saves cores?

**Answer.** Its accounts do little harm. Its pages of IDs took up to two cores and 700 MB/s of the disk, so a checkpoint now goes only as fast as the log needs.
**That does not remove the slow spell after the first checkpoint,** which seems to follow the bytes and not their pace. Two small changes save about 0.2 cores. One shard comes nearer to the target for cores, but misses the p99.
**Date:** 2027-01-10. **Status:** stands. [The final runs](../runs/peak-of-release-0-5.md) had a busy host, so the pace is not shown to gain a span.

## The problem

[Ten minutes at the peak](../runs/where-the-time-goes-on-one-machine.md#ten-minutes-again-after-sync) held 58 of 60 spans, and both misses had a checkpoint. The servers took 9.4 cores, and may take 7.5.

## The method

A host's speed drifts by a tenth within a minute, which is more than most changes gain. So [flip.py](../data/checkpoint-pace/flip.py) changes a trial's switches every 0.4 or 0.8 s, in random order, while one cluster runs.
It sorts the spells by variant and by what the checkpoint was doing. It suits cores and the median. It does not suit the disk, whose slow spells outlast many variants.

There were two series, each on a virtual AMD EPYC with 32 cores. [first.sh](../data/checkpoint-pace/first.sh) ran with [first.patch](../data/checkpoint-pace/first.patch) on ffc15ef6, and [second.sh](../data/checkpoint-pace/second.sh) with
[second.patch](../data/checkpoint-pace/second.patch) on the first two changes below. **Each run was made once, and a variant had three to eight spells in it.** No check found a wrong answer.
The first run of all lost 162 s to its host and refused 6 million requests, so it is left out. The second had one eviction. A *tick* is 100 ms.

## What a checkpoint does

These have 80 million accounts and two shards. Each figure is a range over spells of 3 s.

| The first checkpoint | p50, ms | The median tick's p99 | Bulk threads' cores | All writes, MB/s |
| --- | --- | --- | --- | --- |
| Before it | 5.0 to 5.2 | 7.7 to 8.2 | 0.3 to 0.4 | 350 to 360 |
| Its accounts, for 8 s | 5.2 to 5.3 | 8.3 to 8.5 | 0.5 to 0.8 | 470 to 650 |
| Its pages at 400 MiB/s, in another run with 34 s stolen | 7.2 to 7.3 | 11.9 to 12.2 | 1.4 to 1.8 | 1,070 to 1,090 |
| **Its pages at 128 MiB/s** | 5.6 | 8.8 to 9.0 | 1.1 | 840 to 850 |
| The spell that followed, at 400 | 15.5 to 17.8 | 24 to 29 | 0.6 to 0.8 | 460 to 560 |
| The same at 128 | 12.3 to 15.7 | 22 to 26 | 0.6 to 0.9 | 490 to 600 |

The noisy run was already slower before its pages, so only its cores and bytes can be compared. In the first series the bulk threads reached 2.5 cores. That explains most of the four extra cores that were seen at the end of the first checkpoint.

**The spell began at 50 to 53 s with either pace,** and in the gentle run it lasted for 15 s. By then the checkpoint had written 6 to 7 GB. The logs' threads did half as many syncs during it, and no core was short.
That fits [the host's writeback](disk-tails.md#the-tail-needs-half-a-minute-to-show), which we cannot see. One shard had a milder spell from 14 to 26 s, with no checkpoint at all.

**The first checkpoint writes its pages whole,** or it could not add 490 MB/s at that pace. It has the openings' IDs, and an opening is logged in more bytes than its page has for it. By our arithmetic the log would then come round before such a page is forgotten, so it may not rest there.
A better forecast might let them rest, but they would be near the limit, and be made whole later if they passed it. We did not try that. It is the next thing to try, with a shorter log entry for an opening.

## The pace

| Option | Result |
| --- | --- |
| One or two steps in a slot, in place of four | While accounts were written, the median tick's p99 was 9.8 and 9.3 ms against 9.8. The core threads saved 0.05 cores each. |
| No steps while the log grows a fifth faster than usual | 9.6 ms. A checkpoint already gets only the ledger's spare time. |
| Two steps, with the core thread looking at its inputs four times as often | 9.4 ms. |
| Staggering the shards | Not tried. They would write the same bytes within the same half minute. |
| **128 MiB/s, or four times the log's pace if that is more** | See above. `checkpoint_bytes_per_s` is the limit, and the pace once the log is half full or corruption must be repaired. |

The price is a later end. Pages now take up to three eighths of the time between two checkpoints, so a restart may replay about a fifth more of the log. We did not time a restart.

## Cores

The load tool's cores show how slow the host was, so each gain is taken relative to them.

| Change, with two shards | First series | Second series | Kept |
| --- | --- | --- | --- |
| None | 10.7 cores, p50 5.7 | 9.5, p50 5.9 | |
| **An I/O thread is woken only by the last shard's verdicts** | I/O threads −6% | −2 to −3%, p50 5.4 to 5.5 | Yes |
| It sleeps on a futex, in place of `ppoll` and an eventfd | +4% | | No |
| 64 replies in a system call, in place of 16 | −1% | | No |
| The ledger is lent only from 65 kB | −0.4 cores | −0.4 cores, and 0.5 ms more at the median tick's p99 | No, as p99 has nothing to spare |
| Send windows of 4.5 ms | No clear gain | −0.3 cores, and 0.3 ms more at p50 | No |
| Send windows of 5 ms | −0.8 cores, and 0.4 ms more at p50 | | No |

A message has about six requests, so nearly every one needs both shards, and the first wake-up sent next to nothing. If a read falls between the two verdicts, the second waits for up to a slot.
The `reply` stage is timed from the oldest verdict, so it now includes the wait for the slower shard.

**The send window stays at 4 ms.** With one shard, 4, 4.5 and 5 ms took 7.7, 7.4 and 7.1 cores, at a p50 of 5.3, 5.5 and 5.9 ms. So each half millisecond saves 0.3 cores, and no length meets all three targets.

## One shard

With 80 million accounts, one shard took 7.6 to 8.0 cores in three runs. Its median tick was as good as that of two shards, but the bursts were not: only 2 of 13 spans kept p99 under 10 ms, and nine more lay between 10.2 and 12.2.
Those runs include the slower variants. Finding rows took 37% of the ledger's thread, so we tried other ways to fetch them.

| How a batch's rows are fetched | Both ledgers' cores on the EPYC | ns in `ledger_speed` on a busy Xeon |
| --- | --- | --- |
| Both lines of each home, as before | 1.16 | 109 |
| All first lines, and then all second ones | 1.26 | 111 |
| The first lines by reading them | 1.22 | 112 |
| Both by reading them | 1.18 | 110 |
| Into the second cache | 1.29 | 113 |
| Not ahead at all | 1.30 | 117 |
| Batches of 256 | 1.14 | 107 |
| **The directory's signposts first** | 1.09, or 3% less after allowing for the host | 109 |

Loans of up to 400 kB changed nothing. The table already has huge pages. On the Xeon, over half of the search's samples lay on the first prefetch of each home, which fits the earlier finding that translating the address is the cost.
A burst needs about 15% less, so **the default stays at two shards.**

## Wrong guesses

- That a snapshot's steps on the core thread made the tail. A step takes about 40 µs.
- That a slower pace would keep the first checkpoint's spell away.
- That fewer prefetches in flight would let more translations overlap.
