# Where does the time go on one machine, at full size?

**Answer.** Of a typical request's 5.3 ms, 2.5 are the send window and the slot, and no other stage takes over 0.6. The slowest 1% are not made by the ledger or the packets, but by three things around the disk: the host's spells in the first minute,
two stalls that are most likely the kernel's writeback, and checkpoints. **The target is not met.** In ten minutes, 46 of 60 spans of 10 s were under 10 ms, p99 was 17.0 ms, and the servers took 9.8 cores. [A repeat](#ten-minutes-again-after-sync) held 58 spans, at a p99 of 8.5. Measured on 2027-01-10.

[The same on separate machines](where-the-time-goes.md) has its own entry. Here every run had a virtual AMD EPYC with 32 cores and one virtio disk to itself, on a shared host.
[watch.py](../data/one-machine/watch.py) runs the benchmark, samples the kernel's counters, traces every request to the disk, and lines both up with the latency of each *tick* of 100 ms.

    python3 journal/data/one-machine/watch.py --trace target/release/clockwork bench --rate 3M --history-share 0.01 --seconds 600

The long run had 80 million accounts, 2,000 gateways, two shards of two replicas and the default settings. It was d55e28c0 with the scrub's change below, and with a change to the archiver, which did not run.
Nothing was refused or unknown, and no replica was evicted. It checked 87 million answers, those of 1% of the accounts and of the hottest, and every final balance, and none was wrong.

| | p50 in ms | p99 | p99.9 | Slowest | Spans under 10 ms | Servers' cores | Stolen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The limit, as counted below | 3.0 | About 5.5 | | | | | |
| The floor, for 8 s just before | 4.05 | 6.6 | 8.0 | | | 5.1 | 0.2 s |
| **This run** | 5.3 | 17.0 | 53.5 | 142 | 46, and two at 10.0 | 9.8 | 10.8 s |
| [The run before the changes](peak-with-the-faster-path.md#ten-minutes-with-80-million-accounts) | 5.6 | 14.1 | 28.6 | 92 | 29, and one at 10.0 | 10.3 | 24.4 s |

So more spans held, and the whole run's p99 was worse. The two ran on different hosts, and this one lost less than half as much time to its host, so the better spans are not shown to be our doing.

## Each stage beside its limit

Times are in ms. The first trace, of 70 s on e5a609ba, shows the state before the changes. The stages' percentiles do not add up.

| Stage | Before: p50, p99 | After: p50, p99 | Limit | How the limit is counted |
| --- | --- | --- | --- | --- |
| The send window | Not timed | Not timed | 2.0 | Half of 4 ms, which keeps the messages at 493,000 a second. |
| In the socket | 0.51, 0.6 | 0.51, 0.6 | 0.5 | Half a slot. |
| To the core thread | 0.18, 0.4 | 0.18, 0.4 | 0.02 | One wake-up. Threads waited 5 to 30 µs for a core each time. |
| Until the slot closes | 0.21, 0.9 | 0.22, 0.7 | 0 | The read could end just then. |
| Merging | 0.26, 0.8 | 0.29, 0.8 | 0.02 | One datagram and its wake-up. |
| The ledger | 0.45, 1.3 | 0.45, 1.4 | 0.15 | 1,500 requests at the 100 ns that it takes alone. |
| **The sync** | 0.70, **12.3** | 0.58, **9.2** | 0.16 | The disk's medians: 0.10 for a write, and 0.06 for a flush. |
| Agreement | 0.13, 5.6 | 0.13, 2.3 | 0.02 | One datagram. Its tail is the other replica's sync. |
| The way back | 0.35, 3.1 | 0.32, 1.5 | 0.13 | A thread's 35 replies in a slot, at [3.7 µs](../decisions/kernel-time.md) each. |
| Inside the servers | 2.56, 16.4 | 2.30, 14.3 | 0.5 | The stages after the socket. |

The limit's p99 has a whole window and a whole slot. So the median is within twice the limit, and so is the p99 of a calm span.

## What the threads do

These are shares of each kind's time over the ten minutes. The kernel samples the first two at its ticks, and their split moved by over a core between equal runs of the I/O threads. Their sum is exact.

| Threads | Computing | In the kernel | Waiting for a core | On the disk | Asleep, and for what |
| --- | --- | --- | --- | --- | --- |
| 14 busy I/O threads | 8% | 29%, mostly sending | 0.4% | | 63%, for the next slot or for answers |
| 4 core threads | 24% | 26%, for datagrams and wake-ups | 5% | | 45%, for frames, the ledger and the sync |
| 4 ledger threads | 31% | 2% | 4% | | 64%, for the next entry |
| 8 threads of the logs | 2% | 6% | 5% | About 9%, at the disk's medians | 78%, for the next batch |

The disk had 4,054 writes of the logs in a second (116 MB), 3,418 flushes, 1,021 writes of metadata, 226 MB of other writes and 77 MB of reads. The scrubs' budgets allow 67 of those.

## Why the slowest were slow

Each figure is the mean over the ticks whose p99 lay in that range.

| A tick's p99 | Ticks | Slowest write of a log, ms | Other writes, MB | Busy cores, with the load's | Stolen, ms | Page faults |
| --- | --- | --- | --- | --- | --- | --- |
| Under 9 ms | 4,529 | 0.5 | 20 | 17.6 | 1.3 | 42 |
| 9 to 10 | 677 | 0.7 | 28 | 18.6 | 2.7 | 69 |
| 10 to 13 | 468 | 1.4 | 32 | 19.1 | 3.4 | 91 |
| 13 to 20 | 177 | 4.3 | 29 | 18.0 | 5.7 | 140 |
| Over 20 | 149 | 8.5 | 45 | 16.3 | 3.3 | 215 |

These are the p99 of each 10 s. An `s` marks 0.5 s of stolen time, a `d` writes of over 3 ms in a tenth of the ticks, and a `c` a checkpoint that ended in the span or within 8 s.

    97.5sd 26.2d 10.7s 10.1s 30.9dc 83.9dc 8.7 8.8 8.8 8.7 9.0c 10.0c 10.2d 8.5 8.7 10.2 8.8 8.9 11.3c 8.8c
    8.5 9.1 8.8 8.6 8.5 10.0c 10.3c 8.5s 8.6 8.2 8.2 8.1 8.9c 9.4c 9.1c 9.5 8.1 8.2 8.3 11.7c
    9.2c 9.8c 8.0 8.1 8.1 44.8 7.9 8.9c 8.9c 8.0 7.9 8.2 8.1 8.3 8.7c 9.4c 8.2c 8.2 8.1 7.9

**The first minute is the host's disk.** The worst ticks there had writes that took 22 to 57 ms between the kernel's handing them to the device and their end, with hardly any stolen time. In the first trace every kind of write had a p99 of about 4 ms,
even one of 4 KiB, and the slow ticks wrote little more than the others. We take it for [the host's writeback](../decisions/disk-tails.md#the-tail-needs-half-a-minute-to-show) after 80 million openings, but cannot see the host.
A spell came at about 45 to 60 s in all three long runs with the usual checkpoints, around the end of the first one. The seven later checkpoints brought none.
With checkpoints held to 16 MiB/s those spans had 12 and 14 ms, in one run of 70 s from which 17 s were stolen. No checkpoint ended in it, so that may only put the spell off.

**The lone stalls are most likely the guest kernel's writeback of other files.** At 397.1 and 458.6 s a tick had a p99 of 79 and 95 ms, and 182 and 167 MB of other writes, in place of 20.
They are 12 times 5.12 s apart, which is the period of the kernel's flusher. The earlier run's stalls at 418.6, 428.8, 439.1 and 521.0 s lie on such a grid too. These machines keep dirty pages for 600 s,
and the compiler had ended about 600 s before the last gust. The trace does not name the files, but [the repeat after `sync`](#ten-minutes-again-after-sync), which the method now asks for, had no such stall.
The logs' writes took at most 3 ms in the device then, so where they waited is not shown.

**A checkpoint costs about 1 ms at p99, and up to 3.** After the first minute, the spans with one had 8.2 to 11.7 ms. All but three of the others had 7.9 to 9.5.

**Evictions without a fault were not traced.** This run had none, though standbys were called in 19 different seconds. The run with 17 s stolen changed its epoch once, next to a tick that lost 100 ms to the host.

## What each change gains

[Lending the ledger again at once](../decisions/lending-again.md) takes 2 to 3 ms off the p99 of one shard, and has its own entry.

**The feed's scrub no longer reads ahead.** In the first traces, slow ticks had two to four times the reads of calm ones. The scrub reads 16 MiB in pieces of 256 KiB, but this disk's readahead is 8 MiB, so the kernel made large requests of them.
These runs had 20 million accounts for 20 s, the seed 11 and [trials.patch](../data/one-machine/trials.patch). The variants ran in turn, twice, while the host grew calmer.

| The scrub | A read's p99, ms | A log write's p99.9 | Requests' p99 | Stolen, s |
| --- | --- | --- | --- | --- |
| As it was | 2.9, 2.7 | 2.9, 2.3 | 18.4, 10.7 | 17.9, 0.5 |
| **Without readahead** | 1.1, 0.7 | 1.9, 1.1 | 13.6, 10.2 | 11.0, 0.4 |
| And each read waits for a sync, as a checkpoint's writes do | 0.8, 0.7 | 1.4, 0.9 | 11.5, 9.4 | 1.2, 0.3 |

The disk's times show the first step. The second cannot be told from the host's calming, and was not kept.

| What gained nothing, or too little to tell | Result |
| --- | --- |
| Half as many I/O threads | With two shards p99 was 8.9 and 9.8 ms, on 9.4 and 9.9 cores. The I/O threads took 5.1 and 5.4, as before. |
| The logs in memory, with one shard | The sync fell to 0.12 ms, and p99 stayed at 11.8. The ledger's queue set it. |
| Waiting a whole slot for a pledge, with one shard | 12.3 ms, against 11.5. |

[The archiver's trials](../decisions/archiver-beside-the-peak.md#fewer-encoders-and-huge-pages) are in its entry.

## Beside release 0.4

These ran in turn with the long run's build, for 10 s with 20 million accounts. **The host was too noisy to rank the builds' p99,** and [the earlier comparison](peak-with-the-faster-path.md) remains the only quiet one.
Each cell has p50 and p99 in ms, the servers' cores, and the seconds stolen. Every check was clean.

| | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| The floor | 4.0, 6.6; 5.1; 0.2 | 4.2, 14.8; 5.1; 2.7 | 4.0, 6.4; 5.0; 0.1 |
| 0.4 | 11.5, 21.5; 11.3; 19 | 63, with 1.9 million refused; 9.6; 85 | 9.0, 21.5; 10.9; 1.9 |
| Two shards | 8.4, 16.7; 11.0; 19 | 46, with 2.1 million refused; 9.2; 94 | 5.7, 19.1; 10.1; 3.5 |
| One shard | 5.8, 12.3; 8.2; 2.5 | 11.6, with 0.9 million refused; 8.9; 33 | 6.3, 29.9; 8.1; 11 |

The same comparison was repeated with 92649dac, which also has transfers, and with `--history-share 0.03`. That host was noisy too, and only the floor had a quiet round. This release had the lower p50 and p99 in each round, at unequal stolen time.

| | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| The floor | 4.1, 6.8; 5.2; 0.2 | 4.4, 7.0; 5.4; 1.3 | 7.8, 16.1; 5.3; 28 |
| 0.4 | 24.4, 86.5; 10.3; 60 | 13.6, 28.6; 11.2; 24 | 9.8, 144, with 59,110 refused; 10.7; 16 |
| Two shards | 11.2, 36.2; 10.4; 37 | 6.9, 14.6; 10.5; 8.9 | 7.0, 61.3; 9.8; 32 |

## Hard traffic

These are of 16945ee0, before the changes, with 20 million accounts for 10 s. [The raw results](../data/one-machine/hard-traffic.md) have the stolen time, which was high in some of the first round, and 0.4 beside it with 80 million accounts.

| At 3 million a second | p50 in ms | p99 in ms | Servers' cores |
| --- | --- | --- | --- |
| The usual traffic | 7.4, 5.6, 5.7 | 26.7, 12.3, 11.9 | 9.6 to 10.9 |
| Even access | 13.8, 5.6, 5.6 | 34.6, 10.9, 11.1 | 9.8 to 11.0 |
| Gateways flush together | 5.0, 5.6, 5.5 | 9.6, 12.0, 11.0 | 9.3 to 9.6 |
| One account takes half | 5.4, 5.3, 5.4 | 9.9, 9.9, 10.5 | 9.3 to 9.9 |
| A hold on every account | 5.3, 5.3, 5.2 | 21.8, 9.2, 9.4 | 9.1 to 9.4 |
| **Three replicas** | 8.7, 7.3, 7.8 | 21.6, 17.6, 19.3 | 13.1 to 13.4 |
| 4 million a second | 6.6, 6.6, 5.7 | 26.5, 13.0, 11.2 | 10.5 to 11.5 |
| 5 million a second | 10.2, 8.9, 7.4 | 32.2, 21.5, 17.3 | 12.3 to 13.0 |
| Around the killing of a replica set | 6.0, 6.0, 5.5 | 28.4, 46.7, 27.1 | |

Offered 9 million a second, it answered 6.8 to 7.0 million, and was not back to normal 3 s afterward. With three replicas the sync had the longest tail, as six logs share the disk.

## Ten minutes again, after `sync`

This single run of 770b7652 had the same command without `--trace`, on another host. The build was synced first. Nothing was refused or unknown, nobody was evicted, and 87 million answers were checked. Release 0.4 did not run beside it.

| | p50 in ms | p99 | p99.9 | Slowest | Spans under 10 ms | Servers' cores | Stolen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The floor, for 8 s just before | 4.08 | 6.7 | 8.4 | | | 5.1 | 0.2 s |
| **This run** | 5.1 | 8.5 | 11.3 | 39.5 | 58, and one at 10.0 | 9.4 | 5.7 s |

    8.7 8.7 8.3 9.0c 13.2c 8.5 8.9 8.3 7.9 8.2 8.2c 10.0c 8.0 8.1 8.3 8.8 8.0 8.1 9.2c 8.4c
    8.2 8.5 8.1 7.9 8.0 8.6c 8.5c 7.8 8.7 7.8 8.1 7.8 7.8c 8.5c 7.8 8.1 7.8 7.7 7.8 8.0
    8.9c 7.9c 7.7 8.0 7.8 7.7 7.8 8.8c 8.5c 7.9 8.0 8.0 7.8 7.8 8.6c 8.7c 7.8 7.8 8.0 7.8

The lone stalls were gone, and the sync's p99 fell from 9.2 ms to 1.5. One run cannot say how much of that is `sync`, and how much the quieter host. Both spans that missed had a checkpoint.
The worse one is again at 45 to 50 s, around the end of the first checkpoint, when the slow ticks had about 24 cores busy in place of 20. So that checkpoint, and the cores, are what is left of the target for the usual traffic.

## What stands in the way

1. **The host's disk, in the minute after a bulk load.** Only fewer bytes can help. The feed writes about 130 MB/s, the logs 116, and as much again in [their first lap](../decisions/long-syncs.md#the-first-lap).
2. **Checkpoints,** as a calm span has only 1 to 2 ms to spare. A slower pace is the next thing to try, over ten minutes.
3. **Cores.** The I/O threads take 5.2, and the whole floor 5.0. With one shard they were still 4.7 to 5.1, and their profile is flat: no function had over 7%. Only a longer send window lowers that.
4. **One shard saves two cores, but cannot take the bursts at full size.** With 80 million accounts its ledger takes about 190 ns for a request, and a burst leaves 167. In a profile with 20 million, finding the account's row took over a quarter.
   Its p99 was 13.6 ms on 8.3 cores before the changes, and 14.5 on 8.8 with longer loans and a noisier host. So the default stays at two shards.

## Wrong guesses

- That stolen time made the worst spans. In this run the ticks over 20 ms lost less to the host than those of 13 to 20.
- That the lone stalls came when a log's ring came round. They fit the flusher's period, and nothing that we know of writes 170 MB then.
- That the trace would give the share of time for which the disk is busy. The script's figure ranged from 4% to 76% in like runs, so we removed it.
