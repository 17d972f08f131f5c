# Setting up the peers

Kestrel runs five-way consensus groups. To say what Clockwork gains, they must be measured doing the same job, and
set up so that somebody who likes them would agree. `testing/baselines/README.md` says how they are set up now.

**The figures before "On a quiet machine" are from small trials on a busy one**: 1 to 20 s, at the lowest priority,
at a load average of 40 to 90 on 32 cores. They chose the first settings, and compare nothing.

## One door in front of all

The first plan was a driver for each database, with its own pacing, histograms and audit. That is three measuring
tools to trust. With Clockwork's door in front instead, the load tool and the checker are the same for all, and
each peer pays for 2,000 gateways and their TLS, as it would at Kestrel. The checker needs positions: Raft has its
log index, etcd its revision, and PostgreSQL a sequence drawn under the row locks. The price is a process in front
of each database, which took 0.5 to 2.7 cores and is shown apart. Every trial so far has had a clean check.

## Raft

These were reasoned about, not built both ways.

| Choice | Instead of | Why |
| --- | --- | --- |
| All five take gateways and forward batches | Only the leader | The door is the dearest part of a node, and Clockwork spreads it too. |
| The leader returns the results | Each member answers from its own ledger | A slow follower would delay its gateways. Hiding slow disks is Raft's real advantage, so it must keep it. |
| An entry holds many batches | An entry for each request | Openraft's work is by the entry. This also keeps the ledger's prefetching. |
| Clockwork's ring and checkpoint files | RocksDB, or a file that grows | Otherwise it would compare storage engines. |
| An election after 50 to 60 ms | Openraft's 450 to 600 | Most of a stall is this setting, so both get the same. |

The log was first held in memory until it was purged. At 400,000/s a member grew by 250 MB in 8 s, so all through
a trial it would have paid for fresh pages, which a settled group does not. It now keeps 64 MiB and reads the rest
from the ring. After a follower was frozen for 7 s, the leader read 590 MB from disk for it, and the check was clean.
It was also clean after each member in turn was frozen for 0.4 s, which made three leaders.

Settings, at 300,000/s from 500 gateways, three rounds of 2 s:

| | p50, ms | Cores |
| --- | --- | --- |
| 4 entries in flight, a batch every 250 µs, 2 threads | 13.8, 8.5, 7.2 | 5.5, 6.0, 6.3 |
| 1 in flight | 7.2, 6.6, 7.2 | 5.7, 5.6, 5.7 |
| 2 in flight | 10.8, 9.7, 9.0 | 5.2, 6.0, 6.3 |
| 8 in flight | 10.3, 6.8, 8.4 | 5.9, 6.3, 6.2 |
| A batch every 1,000 µs | 11.6, 8.2, 5.6 | 5.0, 5.8, 6.2 |
| 1 thread | 13.6, 7.1, 7.4 | 4.2, 5.7, 5.9 |

No setting stands out of the noise: the waits rose and fell with the load tool's own lateness. In an earlier
round the same setting gave 3.7 and 8.1 ms. So the tuning was done again, below.

One change did show. The leader at first proposed whenever it had room, and the group took about 5 cores at
20,000/s, which would have made Raft look wasteful. One entry a millisecond took fewer cores and had the lower p99
in all six pairs, so that is the default. Fewer threads save more, but probably lower the ceiling.

| Three rounds of 2 s | Cores at 20,000/s | p99, ms | Cores at 400,000/s | p99, ms |
| --- | --- | --- | --- | --- |
| At once | 5.2, 5.1, 5.2 | 8.5, 12.9, 8.6 | 6.5, 6.5, 6.8 | 17.8, 19.0, 17.6 |
| Once a millisecond | 4.2, 4.3, 4.2 | 7.4, 9.3, 7.4 | 6.3, 6.1, 6.3 | 15.5, 18.9, 16.0 |
| And one thread of each kind, a batch every 500 µs | 3.2, 3.2, 3.2 | 8.5, 7.1, 8.0 | 5.1, 4.8, 5.0 | 16.1, 19.9, 15.9 |

Before that change, the group answered 1.5 million/s on 8.4 cores, the highest rate tried.
With the leader killed, the longest wait was 121 ms in one trial, and 669 ms in one in which the load tool itself
was 279 ms late. A third, at 100,000/s, gave 485 ms with the tool 114 ms late, and had one election too many. Whether
the busy machine or the short timeout caused that is not known; `--silence-ms` can tell on a quiet one.

## The databases

Transactions of 64 debits had given about 40,000/s on both, and we took that for their ceiling. For PostgreSQL it was
only the size of the transaction. Decided requests a second, with too much offered, 50,000 accounts, one trial each:

| Partitions | Requests in a transaction | PostgreSQL | etcd |
| --- | --- | --- | --- |
| 8 | 64 | 41,000 | 12,000 |
| 4 | 512 | 79,000 | 42,000 |
| 8 | 512 | 157,000 | 49,000 |
| 16 | 512 | 165,000 | 28,000 |
| 8 | 2,048 | 211,000 | 25,000 |

A transaction takes only what is waiting, so a high limit costs nothing under a light load. Both got 2,048, with 16
partitions for PostgreSQL and 8 for etcd, whose column is mostly noise. A whole search then gave PostgreSQL
417,000/s at saturation and 3,250/s within 10 ms, and etcd 60,000/s and no rate within 10 ms.

In etcd, comparing each key that was read would make all five members look it up again, so one guard key stands for
a partition. Keeping balances and IDs in the front process would save the reads too, but etcd would then be only a
log, and that is the Raft peer. A stored procedure would save PostgreSQL one round trip on the loopback, but needs
a loop over rows for the debits of one account. Neither was tried.

## On a quiet machine

A fresh VM of 32 AMD EPYC vCPUs and one disk ran only the peer and the load tool, with 2,000 gateways. Its memory was
touched once beforehand. Every answer was checked in every trial, and none broke a promise. Waits are in ms; "missed"
means that over 1% were not decided. "Late" is the p99 of the load tool's own lateness, which is part of the waits.

Two things had to be mended first. Clockwork's log had learned to store a payment in half the bytes, but Raft wrapped
its commands so that the ring did not recognize them; they now come first in an entry, as they are. And bytes to disk
were first taken from each process, which gave PostgreSQL 270 KB a request, or 1.3 GB/s. They now come from the
machine's own count. `run` installed etcd there by itself; PostgreSQL was already present.

### Tuning

Raft at 2 million/s, 2 million accounts, one trial of 3 s for each figure, at `759f677`:

| | p50 | p99 | Cores |
| --- | --- | --- | --- |
| 4 entries in flight, a batch every 250 µs, 2 threads of each kind | 9.2, 7.9, 9.0 | 20.3, 22.3, 20.3 | 13.7, 13.7, 13.8 |
| 1 in flight | 237 | missed | 11.8 |
| 2 in flight | 13.2 | 25.4 | 12.2 |
| 8 in flight | 8.1 | 19.0 | 14.1 |
| Unpaced; and with 2 in flight | 11.7; 11.4 | 24.1; 22.7 | 12.6; 12.0 |
| A batch every 100 µs; 1,000 µs | 8.9; 8.5 | 27.0; 18.6 | 14.3; 13.3 |
| 1 thread for Raft; 4 | 10.8; 8.7 | 29.9; 24.3 | 12.7; 14.0 |
| 1 thread for the door | 10.4 | 99.6 | 12.3 |
| 1 thread of each kind, a batch every 500 µs | 9.9 | 18.2 | 11.1 |
| The first row, with the data in memory | 6.1 | 14.6 | 14.0 |
| The first row, with 6 million/s offered: 4.23 million decided | 447 | missed | 15.5 |

Only too few entries in flight clearly hurts. We took 8 and 500 µs, for small gains that are within the noise. Below,
on another VM and with twice the accounts, they gave 10.1 to 10.6 and 27 to 31 at this rate, so they may be no gain at
all. With one thread of each kind Raft would use about 2.5 cores fewer than is shown below.

With 50,000 accounts, etcd at 5,000/s had p50/p99 of 6.4/20.8 on 2 partitions and 9.2/30.0 on 8, so it got 2 below.
PostgreSQL at 10,000/s had 3.5/5.4 on 3.3 cores with 4 partitions and 3.9/6.0 on 6.1 with 16, and kept 16 for its
ceiling. At 5,000/s it had 3.0/5.6.

### The comparison

Trials of 5 s after 2 s of warming, with 4 million accounts (100,000 for a database), on the crates of `69aeea0`.
Raft and Clockwork took turns at each rate. Each cell is p50/p99 (late), cores, bytes to disk for each request.

| Offered | Raft, five members | Clockwork 3x1 | Clockwork 2x2 |
| --- | --- | --- | --- |
| 10,000 | 2.9/4.0 (0.4), 5.1, 5,435 | 1.9/2.9 (0.4), 1.9, 3,308 | 2.0/3.1 (0.4), 2.5, 4,201 |
| 100,000 | 3.4/5.3 (0.4), 6.9, 2,292 | 2.6/4.0 (0.3), 3.2, 1,113 | 2.7/4.0 (0.3), 4.0, 1,110 |
| 500,000 | 7.3/15.5 (3.6), 10.0, 269 | 4.5/14.6 (3.3), 5.6, 225 | 5.3/15.6 (3.8), 6.6, 104 |
| again | 8.3/17.6 (4.0), 9.8, 280 | 4.4/14.9 (3.4), 5.5, 233 | 3.6/14.0 (3.1), 6.2, 136 |
| 1 million | 7.3/16.2 (2.4), 12.6, 259 | 4.8/9.0 (0.4), 7.2, 144 | 4.6/10.9 (0.8), 8.2, 122 |
| again | 6.0/15.2 (2.4), 12.9, 267 | 4.8/11.5 (0.4), 7.0, 150 | 4.8/12.9 (2.0), 8.5, 127 |
| 1.5 million | 7.6/17.4 (3.1), 13.5, 220 | 6.5/14.8 (0.9), 8.1, 141 | 5.1/31.2 (1.2), 8.8, 102 |
| 2 million | 10.6/31.5 (6.6), 14.0, 262 | 7.8/14.9 (0.5), 8.7, 152 | 5.4/12.9 (0.7), 8.9, 116 |
| again | 10.1/27.1 (5.3), 14.1, 261 | 7.8/17.0 (0.4), 8.6, 147 | 5.5/10.6 (1.1), 9.1, 115 |
| data in memory | 6.3/15.7 (3.2), 13.9 | 5.2/12.1 (0.3), 8.0 | 4.1/6.8 (0.4), 8.6 |
| 3 million | 12.9/64.8 (13), 14.9, 255 | 203/missed, 8.6, 89: decided 2.88M | 6.2/13.8 (1.6), 10.1, 111 |
| again | 14.6/58.7 (11), 14.8, 254 | 143/missed, 8.2, 111: 2.68M | 5.9/12.8 (1.4), 9.6, 111 |
| 4 million | 51/missed (71), 15.5, 233: 4.07M | 252/missed, 8.8, 75: 3.62M | 8.8/46.7 (3.1), 10.8, 94 |
| 5.5 million | 310/missed (153), 15.7, 228: 4.09M | 260/missed, 8.9, 73: 3.78M | 10.9/403 (2.7), 10.5, 73 |
| 8 million | | | 709/missed (696), 10.8, 49: 6.51M |
| Longest wait at a kill, 1 million/s | 264, 303 | 179, 197 | 293, 252 |

| etcd, offered | | PostgreSQL, offered | |
| --- | --- | --- | --- |
| 1,000 | 5.4/16.8, 5.1, 17,797 | 1,000 | 2.8/5.1, 1.7, 14,555 |
| 5,000 | 6.9/25.2, 6.2, 4,586 | 10,000 | 4.2/7.4, 6.5, 4,591 |
| 20,000 | 11.6/28.2, 6.2, 1,612 | 30,000 | 4.9/35.4, 7.6, 2,459 |
| 50,000 | 48/158, 7.0, 959 | 100,000 | 28/94, 8.8, 1,576 |
| 100,000 | 432/missed, 7.4, 897: 58,000 | 300,000 | 95/179, 10.4, 1,268 |
| with 8 partitions | 359/missed, 9.2, 874: 65,000 | 700,000 | 321/missed, 11.7, 1,168: 438,000 |

### What we learned at `69aeea0`

- **We expected the slots to raise the ceiling of one shard. They do not.** Raft decided 4.1 million/s and 3x1 only
  3.8, and Raft kept up with 3 million/s where 3x1 fell behind. The likely reason, not profiled: a Clockwork node
  does its lane, links and ledger on one thread, and a Raft member spreads the same over several.
- Like for like, they gave 35 to 45% fewer cores and disk bytes from 1 to 2 million/s, and a median 1 to 3 ms shorter there.
  Three copies instead of five would explain nearly all of that saving, and is what the slots are for.
- The highest rate within 10 ms is poorly known. At 500,000/s all three had the same p99 while the load tool was over
  3 ms late: it takes only five threads at that rate, and is the likely limit. So Raft's true figure lies somewhere
  from 100,000 to under 1 million. Beside Raft the tool was also late at higher rates, as the two together fill most
  of the cores. That counts against Raft here, and would not on separate machines.
- Clockwork 2x2 missed 10 ms at every rate from 500,000/s on this disk, and met it at 2 million/s in memory. These
  trials begin just after the accounts are opened, when the disk's tails are at their worst. The host also held back
  the vCPUs for 14 s in all during the first trials up to 2 million/s, and 7 s during the kills.
- All three stalls are several times the 50 ms that it takes to notice a crash, and the load tool was 10 to 31 ms late
  in them. Clockwork's failover and overload were worked on after this commit; the next section repeats the comparison.
- Not measured: the stall of etcd, as our front does not move to another member, and of PostgreSQL, where nothing
  here promotes the standby.

### Again, at `d98ae9d`

Failover had been mended since, and the load tool now takes a thread for each 35,000 requests a second instead of
100,000. On a fresh VM of the same kind, Raft, 3x1 and 2x2 took turns, twice over:

    testing/baselines/run PEER --accounts 4000000 --rates 500000,2000000,3000000 --kills 0
    testing/baselines/run PEER --accounts 4000000 --rates 1000000 --kills 1

These are all 30 trials, and every check was clean. The cells are as above. The host held back the vCPUs for 6.4 s in
all during Raft's first round, and for 0.6 to 2.0 s in each of the other five, which took about 65 s each.

| Offered | Raft, five members | Clockwork 3x1 | Clockwork 2x2 |
| --- | --- | --- | --- |
| 500,000 | 4.4/7.3 (0.9), 11.5, 250 | 3.0/5.5 (0.3), 6.0, 225 | 2.7/4.0 (0.3), 6.7, 102 |
| again | 4.3/7.7 (0.9), 11.4, 293 | 3.1/7.7 (0.3), 6.1, 223 | 2.9/4.4 (0.3), 7.0, 101 |
| 1 million | 6.8/13.2 (2.1), 12.9, 266 | 5.2/9.3 (0.3), 7.3, 144 | 4.2/7.0 (0.3), 8.1, 125 |
| again | 6.9/15.4 (3.1), 13.1, 248 | 4.9/9.6 (0.3), 7.0, 140 | 4.3/7.1 (0.3), 8.0, 131 |
| 2 million | 9.4/27.4 (7.1), 14.2, 265 | 7.6/15.6 (0.4), 8.6, 151 | 5.7/9.9 (0.5), 9.6, 116 |
| again | 10.5/45.1 (9.9), 14.2, 263 | 7.4/13.4 (0.3), 8.5, 149 | 5.7/9.6 (0.4), 9.4, 116 |
| 3 million | 19.4/95.9 (20), 14.6, 252 | 12.7/32.9 (0.4), 9.0, 88 | 7.2/13.3 (0.9), 10.4, 110 |
| again | 17.4/80.7 (17), 15.1, 253 | 12.0/30.0 (0.4), 9.0, 94 | 6.9/13.3 (0.8), 10.4, 109 |
| Longest wait at a kill, 1 million/s | 109, 116 | 103, 129 | 106, 102 |

- The p99 at 500,000/s fell from 14-18 ms to 4-8 for all three, together with the tool's lateness. So it was the tool's, and
  Raft does hold 10 ms at that rate.
- All three stalls fell to 100 to 130 ms, Raft's too, though nothing in its elections changed. So much of the earlier
  stalls was probably in what they share, the load tool and its gateways, or in the host. Two trials each show no
  difference between Clockwork and Raft at a crash.
- 3x1 now keeps up with 3 million/s. We did not look for the cause, and did not measure the ceilings again.
- Raft did worse than before at 3 million/s, and in one trial at 2 million, and the tool was later beside it. These
  tails overstate what Raft would show with the load on another machine.
- 2x2 met 10 ms up to 2 million/s, narrowly there, and still missed it at 3 million, where its median rose by 1 ms.

In `peers.csv` and the plot, these rows replace the earlier ones from 500,000 to 3 million/s.

## Before release 0.5

Neither database ran any more. A renaming had put a space into the name of a PostgreSQL table, and both refused an opening, in which the router now names its author. CI only compiles this folder, so a trial at 1,000 a second found both.
[interfaces.py](../data/interfaces/interfaces.py) times HTTP, ISO 8583, Python, `import`, `clear`, the feed and the archive in the checkout of either release. [The results of both](interfaces-and-peers-0-5.md) lack Raft, which needed more open files than the machine allowed.
