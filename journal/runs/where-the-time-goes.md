# Where does the time go at full size, on separate machines?

**A typical request waits, and a slow one waits for a machine that its host has starved.** At 3 million requests a second over a billion accounts the median was 23 ms, where the limit is about 7, and p99 was 411 ms.
Replicas computed for 10% of their cores' time. A shard on two quiet hosts took 2.8 ms from the end of a slot to the answer, and the shard on the two worst took 33. Recovery is the one phase that is bound by our own code: one core takes 14 s for what the disk reads in one.
No answer was wrong. [The first attempt collapsed](../bugs/standbys-swamp-their-caller.md). 2027-01-10, on `e5a609ba`; stands.

## The questions, written before the machines were taken

One machine cannot hold a billion accounts twice, and its processes share cores, a disk and a loopback. So it cannot say what a request waits for between machines.

1. On eleven machines, with one shard as large and as busy as at full size: do the scripts work, and does the shard fit its memory and disk?
2. At 3 million requests a second over a billion accounts, on 64 machines in three sites: how long do the opening, each stage of a request, a checkpoint and a recovery take, beside the hardware's limit and the floor? What do the machines do meanwhile, and why are the last ones last?
3. What breaks first under more load, a hot account, and one machine's slow disk or link?

## The machines

They are virtual, on hosts that are shared with strangers. Packets pass through a tunnel that runs on the machines' own cores, and a round trip takes about 2 ms, between sites as within one. Processors can differ by a factor of two. Every figure is from one run.

Of 64 machines with 256 cores, this run used 44 with 164: eight shards of two replicas on five cores each, 24 routers on three, and four witnesses on three in the third site. Sixteen of the others were for [the doubling](billion-accounts-again.md). Another 24 machines of three cores sent the load.
The cluster file is that of `init`, with slots of 2 ms, but with `send_window_budget_per_s = 15000`, `reserve_disk = false`, no `disk_budget`, and logs and a feed that fit disks of 24 GB. [The data](../data/where-the-time-goes) has those settings, the time lines, and the script that read each machine's counters and metrics every 2 s.

    clockwork load --part I/24 --meet HOST:7900 --accounts 1000000000 --opening-balance 1000000 --limit 0 \
        --gateways 2000 --rate 3000000 --seconds 120 --history FILE --history-share 0.001

## The table

The shares are of the cores' time on the replicas' machines, and for a request on the routers' too. They leave out the last tenth of the time, or for a request the tenth of the machines that lost most to their hosts.
*Computing* is our threads' user time. *Sending* is their system time, the tunnel and the kernel's threads, so it also has the calls to the disk and the faults of fresh memory. *Disk* is idle time with a read or write outstanding, and *stolen* is what the host withheld. The kernel samples these, so they add up to between 97 and 103%.

| Phase | Took | Limit | Half, 90% and the last machine | Computing | Sending | Disk | Stolen | Waiting | For what | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Opening a billion accounts | 236 s | 80 s | Senders: 231, 234, 236 s. All replicas had 90% of their accounts at 196 s. | 18% | 24% | 3% | 7% | 50% | The slowest shard of the moment | Waiting for others. Each sender's window covers all shards. |
| A request | **p50 23 ms, p99 411 ms** | 7 ms. The floor had 7 to 30, and a p99 of 11 to 113. | Shards, from the slot's end to the answer: 7.2, 11.9 (the seventh of eight), 33 ms | 10%; routers 6% | 23%; 38% | 2%; 0% | 11%; 14% | 55%; 44% | The stages below | Slower machines. The last shard's hosts took 1.9 and 1.0 of five cores. |
| A checkpoint of 2.3 GB, of which 1.2 to 1.5 are new | 36 s | 0.6 s | About 36, 46 and 60 s | As for a request. A checkpoint takes 1.5% of the cores. | | | | | Its own pace, on purpose | A slower machine |
| Recovery, after all replicas are killed | 36 s | 3 s | 16, 21, 36 s | 19% | 18% | 2% | 4% | 54% | Decoding and replaying, which use one core | A slower machine. Its host took 1.9 cores. |

Of 360 million requests, 76,083 were refused, and about 0.05% were refused or later than 1 s. All the refusals came within 40 s in which both hosts of one shard took about two cores. In the other 80 s the median second's p99 was 85 to 129 ms. The check of 13 million records was clean.

### How the limits are counted

- **Opening.** A ledger has one thread, which opened 1.57 million accounts for each second that it was busy on the quietest hosts. A shard has 125 million. With all five cores at that speed it would take 16 s. The disk wrote 110 MB/s of the 2,200 that it can.
- **A request.** Half a send window of 5.5 ms, half a slot, a round trip of 2 ms to the server, one way to the other replica and back at 1 ms each, and a sync of 0.4 ms make 8.2 ms as a mean. The floor's two quietest trios had medians of 6.7 and 7.1 ms, so we take 7. Routers add a second round trip of 2 ms, which the floor lacks.
- **A checkpoint.** The median machine writes 2.2 GB/s with direct I/O. The pace is slow on purpose, so that syncs stay quick, and no request waits for a checkpoint. Starts and ends are read from samples, to 2 s.
- **Recovery.** It reads 3 GB, at 4 GB/s if it could, and computes for 14 s, which five cores could share. The page cache was dropped first. Its shares are the median machine's, in the first 14 s.

The floor ran before and after the load, for 15 s on eight trios of the same machines, each with one shard's traffic: `floor --rate 375000 --threads 2 --accounts 20000000 --gateways 84 --window-micros 5500 --load-threads 2`.

| The floor's trios | p50 in ms | p99 in ms |
| --- | --- | --- |
| Before | 7.6, 8.8, 9.2, 9.9, 11.7, 13.4, 27, 30 | 13, 20, 28, 28, 37, 62, 95, 113 |
| After | 6.7, 7.1, 9.3, 10.9, 11.6, 16.5, 18.8, 19.1 | 11, 12, 19, 20, 39, 62, 66, 97 |

So our median is about twice that of the floor's middle trio. Our p99 is over all shards, and so belongs beside the floor's worse trios: it is about equal to the worst in the quiet seconds, and four times that over the whole run.

### The stages of a request

Times are in milliseconds. The middle columns are over all samples, and the last is of each machine's mean.

| Stage | Where | Mean | p50 | p99 | Half, 90% and the last machine |
| --- | --- | --- | --- | --- | --- |
| The load tool is late | Gateway | | | 5.1 | |
| `read`: in the socket | Router | 0.9 | 0.8 | 2.0 | 0.9, 1.0, 1.0 |
| `handover`: to the core thread | Router | 0.5 | 0.3 | 3.7 | 0.4, 0.9, 1.2 |
| `merge`: the other replica's frame | Replica | 2.7 | 1.8 | 16 | 2.4, 6.1, 6.2 |
| `ledger`, with its queue | Replica | 1.3 | 0.5 | 13 | 0.7, 5.8, 7.2 |
| `sync`, beyond the ledger | Replica | 0.9 | 0.5 | 7.2 | 0.8, 1.8, 2.2 |
| `agreement`: the other replica's pledge | Replica | 4.5 | 1.5 | 58 | 2.3, 18, 21 |
| `reply` | Router | 0.3 | 0.2 | 3.0 | 0.3, 0.9, 1.0 |
| All of these | | 11.0 | 5.6 | | |
| **What the gateway saw** | | | **23** | **411** | |

**The metrics see only a quarter to a half of a typical request.** We estimate 2.8 ms for the send window, 1 for the slot and 4 for two round trips. That leaves between 4 and 10 ms, which we take to be queues in the tunnels and stolen time, but did not measure.
A router that runs on its own has no `slot` stage, and nothing times the way from a router to a replica and back. A replica's stages are sampled by slot, with at most 64 at a time, so they understate a long stall. `answer_seconds` had a mean of 114 ms, as it waits for a batch's slowest shard.

| Shard | 3 | 4 | 1 | 2 | 0 | 5 | 6 | 7 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cores stolen from its two machines | 0.15 | 0.5 | 0.9 | 1.1 | 1.7 | 1.0 | 1.9 | 2.8 |
| Mean from the slot's end to the answer, ms | 2.8 | 3.5 | 5.6 | 7.2 | 7.6 | 9.9 | 11.9 | 33 |

Every shard had the same work, within 7%. On the eleven machines of the first question, one shard had 13.8 and 31 ms at 375,000 requests a second, with the test build. It took 10.5 GB of memory and 6 GB of disk.

## What breaks first

These followed on the same cluster, with `id_memory` raised to 3,500 MiB. Every check was clean, and nothing stayed unknown.

| Load, for 10 or 12 s | p50, p99 in ms | Refused | Why |
| --- | --- | --- | --- |
| 3 million a second | 23, 98 | 0 | |
| 4 million | 28, 229 | 0 | |
| 5 million | 25, 440 | 0 | |
| 6 million | 25, refused | 1.8% | The shard whose host took 2.8 cores stayed at about 610,000 a second. |
| 7.5 million | 26, refused | 3.9% | The same shard. The others carried 820,000 to 1,060,000 each, with their ledger threads under 40% busy and their core threads under 62%. |
| 3 million, a tenth to one account | 21, 83 | 0 | |
| A quarter to one account | 22, 135 | 0 | |
| Half to one account | 26, 283 | 0.04% | Its shard carried 1.6 million a second, with no thread over 53% busy. We did not find what refused. |

Overload stayed within the one shard, and the median did not move. We did not reach the limit of a healthy shard.

| For 15 s at 3 million a second | What happened | Slowest request | Refused |
| --- | --- | --- | --- |
| A replica's disk does 100 operations a second | A witness stood in after 2.7 s. The replica was taken back 25 s after the fault had ended. | 603 ms | 0 |
| A replica's link carries 100 Mbit/s, of the 140 that it needs | A witness stood in after 1.1 s. The replica was back 20 s after the end. | 857 ms | 4,579 |
| A router's link carries 50 Mbit/s | Its requests fell from 70,000 a second to 17,000, and other routers took the rest. | 391 ms | 0 |

## What stands in the way, and what to do next

1. **The tail is the hosts'.** A shard can leave one starved replica for a witness, but here it had two, and a witness cannot apply. The floor has the same tail, so no change to the code brings p99 near 10 ms on such hosts. Moving a replica to an idle spare for lasting steal would help: 16 machines stood idle, and `drain --hand-over` can do it, but nothing orders it.
2. **The median is hops and packets.** The machines mostly waited, and sent for two to six times as long as they computed. A router sent 26,000 datagrams a second to its gateways for 11,000 messages, as shards answer at different times. The ledger is 2% of the median, so making it faster gains nothing here.
3. **Time the way between a router and a replica,** for each shard. Until then half of the median is estimated.
4. **Decode a checkpoint on all cores.** Recovery is five times its limit on a typical machine, and every restart of an upgrade and every copy pays that.
5. **Opening is three times its limit,** because it goes at the pace of whichever shard is slowest. A window for each shard would need the load tool to know the shards.

**Our wrong guesses.** We expected checkpoints of 10 GB to fill the disks, but bare accounts take 18 bytes each there. We also started all 24 spares at once to save a step, and lost 13 minutes to the collapse that followed.
