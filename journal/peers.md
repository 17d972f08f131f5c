# Setting up the peers

Kestrel runs five-way consensus groups. To say what Clockwork gains, they must be measured doing the same job, and
set up so that somebody who likes them would agree. `bench/peers/README.md` says how they are set up now.

**Every figure here is from a small trial on a busy machine**: 1 to 20 s, at the lowest priority, at a load average
of 40 to 90 on 32 cores. They show that the peers work, and they chose some settings. They compare nothing.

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
round the same setting gave 3.7 and 8.1 ms. So the defaults are reasoned, not tuned: one entry in flight makes a
request wait out another's commit, and many make more syncs on one disk. `bench/peers/tune` repeats this on a quiet
machine, and should be run before a figure is quoted.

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
