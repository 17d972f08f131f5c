# Tails from the disk and from memory

[long-syncs.md](long-syncs.md) replaces what this says about removals and about a second append in flight.

## The problem

At 3 million a second, p99 must stay within 10 ms in every 10 s. A lone sync takes 0.2 ms, yet under that load
syncs had a p99 of 5 ms and a longest of 197 ms. Each authorization put about 160 bytes on the one disk that both replicas
share, 475 MB/s in all.

**What counts on these machines is how many distinct blocks are written in half a minute.** The order of the writes
matters much less. We cut the bytes by a third, which is enough for two replicas once the opening of the accounts
has passed. It is not enough for three on one disk, nor for a copy onto the survivor's disk.

All figures are from 32-core virtual machines that ran nothing else: one virtio disk with a write cache and no FUA,
under ext4 without a journal. **Each row is one run.** Times are in milliseconds.

## What a sync costs

A C program had four threads each write 56 KiB and sync it, at the same instant of every millisecond, for 2 s. A time
runs from that instant. Bulk is four more threads that write 2 MiB files in requests of 256 KiB.

| Log | Bulk, MB/s | p50 | p99 | p99.9 |
| --- | --- | --- | --- | --- |
| One writer | | 0.21 | 0.34 | 0.92 |
| Four | | 0.40 | 0.63 | 0.73 |
| Six | | 0.50 | 0.72 | 0.92 |
| Four, of 4 KiB | | 0.36 | 0.60 | 1.11 |
| Four, with `RWF_DSYNC` | | 0.38 | 0.56 | 0.67 |
| Four, in a first lap (unwritten extents) | | 0.61 | 0.86 | 0.95 |
| The same | 256, a file at a time | 0.66 | 1.41 | 3.16 |
| Four | 256, a file at a time, written over | 0.41 | 0.82 | 1.07 |
| | The same in new files, and with old ones removed | 0.44, 0.45 | 0.90, 0.96 | 1.30, 1.22 |
| | 256, requests spaced evenly | 0.45 | 1.16 | 1.37 |
| | The same, of 64 KiB | 0.48 | 1.83 | 4.79 |
| | 256, **each request just after a sync** | 0.42 | 0.72 | 0.95 |
| | 512, a file at a time | 0.43 | 0.98 | 4.46 |
| | 512, spaced evenly | 0.48 | 4.58 | 6.45 |
| | 512, **just after a sync** | 0.40 | 0.66 | 0.88 |

So a checkpoint's writes now wait for a sync of the log (`right_of_way.rs`). `RWF_DSYNC` gains too little to tell
from noise. The first lap costs 0.2 ms; filling the log beforehand would write gigabytes at the worst moments, a start
and a rejoin, and is not done. A second append in flight was not tried: a sync takes about half a slot, and telling
a torn batch from rot relies on there being one.

## The tail needs half a minute to show

None of that explains 5 ms. The same program, run for longer, with bulk after each sync:

| In all, MB/s | Blocks | Run | p99 | Course |
| --- | --- | --- | --- | --- |
| 485 | Logs of 2 GiB, new files | 75 s | **15.0** | From 25 s to 58 s, a tenth of the syncs took over 5 to 12 ms |
| 485 | Logs of 6 GB, new files | 75 s | **13.1** | The same from 30 s to 40 s, and again from 70 s |
| 485 | Logs of 128 MiB, 512 MiB of files written over | 75 s | 0.73 | Flat |
| 485 | Logs of 128 MiB, new files | 60 s | 1.28 | Nearly flat |
| 310 | Logs of 2 GiB, new files | 75 s | 1.92 | p99 of 4 to 5 ms for 5 s, at 30 s |

It looks as if the host gathers some 12 GB, or 30 s, of our writes in a cache, and slows us while it writes them out.
We cannot see the host. If that is so, a sync here does not reach the medium, and these times say nothing about a disk
on which it does.

## Writing less

| For each authorization, on each copy (worked out; the totals are measured) | Before | Now |
| --- | --- | --- |
| The log | 38 B | 21 B: fields without their leading zeros (`log/dense.rs`) |
| Its remembered request, once | 28 B | 28 B |
| All balances, once a checkpoint | 13 B | 5 B: a local cluster has twice the log, and a ledger waits twice as long |
| Two replicas at 3 million a second | 475 MB/s | 320 MB/s |

The same log now also reaches back nearly twice as far for a joiner. Two more ways were only reasoned about. Writing only
the balances that changed would save under 5 B. Remembered requests repeat 17 B of the log, but leaving those out would
mean keeping the log for the whole retry window.

## The whole system

    clockwork bench --shards 2 --gateways 100 --history-share 0.005

80 million accounts at 3 million a second, measured from 2 s after their opening. "Host" is how long the cores waited
for the host's. A tick is 100 ms. The three builds also differ by other changes of that hour.

| | Run | Host | p99 | Sync p50, p99, p99.9, longest | Syncs over 2 ms, by 10 s | The median tick's p99, by 10 s |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 170 s | 128 s | 51 | 0.48, 5.1, 16, 197 | 908 116 3627 1768 401 118 1628 914 189 745 3166 269 9 1223 913 34 24 | 10 8 17 14 10 8 21 10 9 10 26 8 7 8 8 6 5 |
| Fewer bytes, after syncs | 150 s | 79 s | 31 | 0.64, 3.1, 12, 33 | 822 2887 2848 241 82 1012 84 43 59 67 15 32 17 24 17 | 10 19 17 10 9 11 9 9 9 8 8 8 7 8 7 |
| And memory touched first | 130 s | 10 s | 26 | 0.64, 6.1, 12, 37 | 14 3680 3607 2465 86 56 33 138 49 24 2 16 1 | 7 24 13 12 7 7 6 7 6 5 5 5 5 |
| Three replicas, as in the second row | 70 s | 20 s | 58 | 0.96, 5.6, 25, 45 | 1736 582 2047 5583 1063 621 1187 | 12 10 12 20 10 8 8 |

The spells that came every 40 s are gone. One remains, in the 40 s after the opening, which writes much faster than the peak
does; **no run here met 10 ms over its whole length.** Give `--warm-seconds 60` to measure the steady state. Three
replicas write 454 MB/s, and their core threads were often preempted too. The folders took 44 GB at most and were still
growing with the IDs; no run lasted ten minutes.

## Memory

While IDs took new memory, the warmers used 0.8 cores, and the core thread woke 1.15 ms late at p99.9. The core thread
itself seldom faulted: under 2% of its turns of over 1 ms had a fault. The waits for the host were long just in the runs
whose memory the host had yet to supply, and the first run above improved as its memory filled. With `touch_id_memory`
the warmers take it all at the start, in their spare time, and the lateness was 0.35 ms. That is one run of each on
different machines, so a noisy host is not ruled out.

## The core thread

Nearly all turns of over 1 ms were in the protocol's own work, with no fault and no wait, and they came and went with the slow
syncs. We take them for the backlog that such a sync leaves. Two stalls were found by reading and removed unmeasured: a
checkpoint's thousands of parts went through two trees, and the log's index doubled by copying.

## A copy onto the survivor's disk is still slow

The wipe of [coming-back.md](coming-back.md), on the last build but without `touch_id_memory`: back in 62.8 s, with a p99 of
**66 ms** during the copy and 406 ms at the kill. The copy ran at 403 MB/s, and its 16 GB of new blocks are more than
the cache above. With the log and checkpoints beside it, staying under 330 MB/s would take about 70 s for the copy alone.

On separate machines the survivor only reads. By arithmetic, a node of 10 million accounts at 375,000 a second logs
about 9 MB/s, so 180 s and two checkpoint intervals need a `log_bytes` of 3.5 GiB. To be back in 180 s it must copy its
9.5 GB at 90 to 100 MB/s; the default of 480 MiB/s would fill such a link.

## Wrong guesses

- We expected even spacing and smaller requests to help. Both made the tail worse.
- We suspected the file system: new files, removals and the first lap. Together they are worth under a millisecond.
- Every earlier trial of the disk lasted a few seconds, and so could not see the cause.
- A first try touched the IDs' memory through the warmers' only queue, with a filled log and one bulk request for each sync. It refused
  584,417 requests just after the opening. We did not find out which of the three did it. What is built has a second queue, and lets bulk
  grow with the log.
