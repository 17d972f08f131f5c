# The second design on separate machines: every run

At full size the second design had a p50 of 11.5 ms and a p99 of 27 ms, against 19 and 56 ms for release 0.1, as medians of four runs each.
Much of that gap is luck with the hosts: in its one quiet run, 0.1 had 14.2 and 29 ms. The customer's p99 of 10 ms is missed by both, and by the floor.

## The machines

They are virtual, on hosts shared with strangers. Their packets pass through a tunnel that runs on their own cores, so a hop takes over 1 ms, and
processors differ by up to a factor of 2. Nodes have 8 cores and 32 GiB, routers 4 cores, and the arbiter one. "2x4 + 16" is two replicas of four shards
behind 16 routers, which is 129 cores, as is 2x8. Sixteen more machines of 4 cores send 3 million requests a second through 2,000 gateways.

*Steal* is what the host withheld from a machine during the run, in percent of one core. **We chose quiet machines.** From 03:15 there were 22 for
nodes and 20 for routers, and we exchanged those with the most steal between groups of runs. The full-size runs all used the same ones, and the eight
nodes of 2x4 were among the 16 of 0.1.

The second design was measured before it was committed. Builds 1 and 2 are untuned, and build 3 has the tuning that was kept. `dd8c4df` is release 0.1 but for one later fix, to quotas in a flood.

Every run has a fresh seed, and every check was clean. Latencies are in milliseconds. *Skew* is the largest reading of `clockwork_skew_seconds` on any node.

## Full size

There are 80 million accounts of 750 bytes, and a run lasts 25 s, or 14 s with kills. The two designs' data do not fit side by side, so the accounts were
opened afresh at each change of design. `init` wants six shards for these disks, so 2x4 got its disk budget by hand, with a log of about 1.5 GiB. Its data fitted for these
short runs, with 6.5 GiB to spare; we did not run long enough to fill the idempotency table. Build 4 adds a trial that is [described below](#bulk-loads-overrun-the-link-between-two-replicas).

| Time | Cluster | Build | p50 / p99 / p99.9 / longest | Steal, worst three nodes | Steal, worst router | Skew, µs | Accounts checked | Seed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 03:35 | 2x4 + 16 | build 3 | 11.5 / 24.4 / 56 / 128 | 89, 21, 18 | 64 | 264 | all | 155007175141956 |
| 03:36 | 2x4 + 16 | build 3 | 11.5 / 28.6 / 96 / 190 | 89, 32, 22 | 56 | 244 | a quarter | 171950484594155 |
| 03:36 | 2x4 + 16, with kills | build 3 | 11.9 / 23.3 / 56 / 128 | 86, 55, 53 | 63 | 478 | a quarter | 239877472281261 |
| 03:39 | 0.1, 2x8 | `dd8c4df` | 18.7 / 51.9 / 79 / 165 | 268, 115, 105 |  | 767 | all | 66603787778679 |
| 03:39 | 0.1, 2x8 | `dd8c4df` | 19.7 / 61.3 / 95 / 396 | 264, 125, 97 |  | 610 | a quarter | 69889561301144 |
| 03:40 | 0.1, 2x8 | `dd8c4df` | 20.8 / 61.1 / 101 / 213 | 271, 138, 133 |  | 1,284 | a quarter | 1122279749501 |
| 03:45 | 2x4 + 16 | build 4 | 12.2 / 43.8 / 136 / 244 | 106, 81, 58 | 60 | 354 | a quarter | 163646088013353 |
| 03:46 | 2x4 + 16 | build 4 | 11.4 / 24.8 / 44 / 86 | 80, 67, 63 | 55 | 279 | a quarter | 176191239064536 |
| 03:48 | 0.1, 2x8 | `dd8c4df` | 14.2 / 29.0 / 70 / 181 | 68, 40, 39 |  | 475 | a quarter | 259054659307837 |

Nothing was refused or unknown. At 03:45 one replica was falsely evicted, and was back 0.3 s later.

| Target | p50 | p99 | |
| --- | --- | --- | --- |
| At most 0.7 and 0.6 of 0.1: medians of the four runs | 0.60 | 0.47 | Met, but three of 0.1's runs had a starved node, and none of ours did |
| The same, against 0.1's run with like steal | 0.81 | 0.92 | **Missed** |
| At most 1.25 times the floor: median of its four runs that kept up | 1.19 | 1.31 | p50 met, p99 **missed** |
| p99 of 10 ms | | 24 to 44 | **Missed** |

### The floor

The floor is a program that sends a topology's packets and does its syncs, with no ledger, no cipher and no bursts. Its nearest mode has one replica
order the commands and both answer, which is one hop fewer than ours. It counts no latency over 200 ms. We did not find out why four runs had so many of those.

| Time | Topology | Slot, send windows | p50 / p99 | Steal, worst node | Steal, worst router |
| --- | --- | --- | --- | --- | --- |
| 03:12 | To a router and straight back | windows 4 ms | 4.4 / 10.2 | | 71 |
| 03:12 | 2x4 + 16 | 1 ms, 4 ms | 11.7 / 32.1 | 71 | 94 |
| 03:12 | 2x4 + 16 | 2 ms, 4 ms | 13.3 / 64.3 | 53 | 100 |
| 03:22 | 2x4 + 16 | 1 ms, 4 ms | 10.9 / 31.7 | 141 | 116 |
| 03:29 | 2x4 + 16, as at full size | 1 ms, 2 ms | 10.2 / 22.6 | 208 | 110 |
| 03:37 | The same | | 11.5 / over 200 | 14 | 52 |
| 03:41 | The same | | 13.0 / 26.4 | 189 | 104 |
| 03:47 | The same | | 9.6 / over 200 | 98 | 40 |
| 03:49 | The same | | 9.0 / 16.2 | 87 | 62 |
| 03:49 | The same | | 9.2 / 18.3 | 64 | 44 |
| 03:37 | 2x8, every slot waits for every node | 2 ms, 4 ms | 22.5 / over 200 | 284 | |
| 03:41 | The same | | 23.0 / over 200 | 178 | |

### Kills at the peak

One router and, five seconds later, one node got SIGKILL. The shares are of the checked requests that were due in the second around the kill. A killed
router's connections close at once, so one that falls silent would cost more.

| Killed | Slowest request | Over 40 ms | Whom it touched |
| --- | --- | --- | --- |
| One router of 16 | 65 ms | 0.14% | Its own gateways. The slowest on any other load machine took 46 ms. |
| One node of 8 | 127 ms | 1.7% | Its shard, for about 0.1 s. The slowest on any other shard took 31 ms. |

### Bulk loads overrun the link between two replicas

This is not mended. Opening the accounts took 0.1 about 75 s, once with ten changes of epoch, and 2x4 took 365 and 251 s. A sequencer of 2x4 may send its one peer 104 MB/s, which is about all
that one flow carries here, and nothing slows it when datagrams are lost. Tens of thousands were. In the first opening a replica was evicted for silence, and took
220 s to catch up, while its shard answered from one disk. For the second we let at most 2 MiB be in flight on a link, instead of 16. As many datagrams were lost and four
replicas were evicted, though each was back within 4 s, so we dropped that change.

The same link is the likely cause of the worst short runs below, in which one shard queued for 300 to 500 ms with no eviction. At the peak it carries 10 MB/s each way,
and a link of 0.1 about 1.5.

#### A congestion window cures the retransmissions, but was not shown to cure the evictions

We tried two congestion windows on the link's sending side. Both halve at a reported gap, down to 256 KiB, and then grow by 16 KiB a round trip. The *first* limits nothing
until a loss. It failed a new unit test, in which a queue that drops its tail still lost 64,777 datagrams, so the *second* starts at 256 KiB with slow start. The build without
a window is the first with its floor raised to 16 MiB.

Each cluster was one shard of two 8-core nodes behind two routers, with `crash_after = 70` and one load machine, and the builds alternated on it. Steal on a node ranged up to 255.
**No replica was evicted in any run, with or without a window.** On these machines the earlier `frame_bytes` of 102 KiB lost almost nothing, so we provoked losses with larger frames
or a cap between the replicas. The profiles have 750 bytes, and retransmissions are those of both nodes.

| Frames, cap | Accounts | Window | Seconds to open | Retransmissions |
| --- | --- | --- | --- | --- |
| 102 KiB | 3 million | None | 15.8, 13.6 | 257, 3 |
| | | First | 17.7 | 58 |
| 256 KiB | 3 million | None | 14.9, 14.7, 13.9, 15.2, 16.4, 14.6, 16.2 | 6,577 to 11,661 |
| | | First | 15.6, 13.4, 12.7, 12.7 | 37 to 96 |
| | | Second | 12.9, 13.1, 13.8 | 73 to 113 |
| 256 KiB | 5 million | None; first | 24.1; 23.2 | 19,521; 120 |
| 1 MiB | 4 million | None; first | 22.4; 17.9 | 14,530; 130 |
| 102 KiB, 600 Mbit/s on all of a node's traffic | 1 million | None; first | 11.9; 12.1 | 645; 59 |
| 102 KiB, 500 Mbit/s | 1.5 million | None; first | 11.0; 11.8 | 687; 53 |
| 102 KiB, 150 Mbit/s | 800,000 | None; first | 23.8; 21.1 | 10,233; 106 |
| 102 KiB, 50 Mbit/s | 250,000 | None; first | Unfinished after 60; 22.1 | 35,280; 1,473 |
| 102 KiB, 50 Mbit/s | 100,000 | None | 27.1, 27.0, 25.2, 26.5, 23.1 | 10,752 to 14,781 |
| | | First | 9.6, 9.5, 8.5 | 81 to 126 |
| | | Second | 8.8, 8.3, 8.9 | 112 to 142 |

The only change of epoch came *with* the first window, in the run of 250,000 accounts: one replica sealed for silence, and both were members again 16 ms later. Any datagram
counts as a sign of life, so lost heartbeats alone cannot explain the evictions above. A stall of the host or of its tunnel could, but we did not establish their cause.

The window has a price on a long path that loses datagrams at random. These runs offer one shard's peak, 750,000 requests a second, for 4 s, with 1% loss.

| Path | Window | p50, ms | p99, ms | Refused or unknown, of 3 million |
| --- | --- | --- | --- | --- |
| Short; the loss is of all that the nodes send | None | 15.1, 13.0, 10.6 | 526, 390, 419 | 0; 0; 0 |
| | Second | 12.8, 10.5, 11.9 | 570, 263, 508 | 0; 0; 0 |
| A round trip of 20 ms between the replicas | None | not recorded, 292, 52 | not recorded, miss, 426 | 0; 142,571; 0 |
| | Second | 885, 86, 79 | miss, miss, miss | **1,009,206; 360,544; 374,515** |

The second window passed the tests of the protocol, the router and the simulator, and 1,000 fresh seeds from 422791095. We did not time it on one machine, or at full size.
It is in `e7b1338`, and `f5ceee3` removed it.

## Trade-offs

These runs have 4 million accounts without profiles, and last 5 to 8 s. Slots are 1 ms and send windows 4 ms unless a row says otherwise; 0.1 has slots of 2 ms. The letters
are trial patches on the build:

- **S:** speculative execution up to 128 entries ahead instead of 16, and with routers of their own up to four times the rate.
- **B:** a router batches answers for 0.5 ms instead of 2.
- **D:** frames use the log's dense form, which halves them.
- **L:** routers send 0.4 ms earlier.

| Time | Cluster | Build | p50 / p99 / p99.9 / longest | Steal, worst three nodes | Steal, worst router | Skew, µs |
| --- | --- | --- | --- | --- | --- | --- |
| 03:11 | 2x4 + 16, slot 2 ms | build 1 | 21.2 / 70.3 / 153 / 211 | 196, 75, 33 | 156 | 580 |
| 03:11 | 0.1, 2x8 | `dd8c4df` | 20.6 / 38.5 / 52 / 141 | 215, 194, 184 |  | 420 |
| 03:11 | 2x4 + 16 | build 1 | 17.7 / 62.9 / 101 / 170 | 185, 99, 47 | 153 | 358 |
| 03:12 | 2x8, slot 2 ms | build 1 | 19.7 / 34.6 / 44 / 68 | 165, 135, 117 |  | 579 |
| 03:15 | 2x4 + 16 | build 2 | 20.1 / 61.6 / 85 / 109 | 222, 95, 88 | 98 | 372 |
| 03:15 | 2x4 + 16, chain | build 2 | 23.6 / miss / miss / 1,356; 1,695,775 refused, 0 unknown | 229, 97, 83 | 101 | 259 |
| 03:15 | 0.1, 2x8 | `dd8c4df` | 21.0 / 44.0 / 61 / 119 | 252, 181, 147 |  | 830 |
| 03:15 | 2x4 + 16, windows 2 ms | build 2 | 21.5 / 76.5 / 111 / 128 | 275, 167, 93 | 60 | 397 |
| 03:16 | 2x4 + 16, slot 0.5 ms | build 2 | 22.4 / miss / miss / 2,007; 788,603 refused, 246,607 unknown | 348, 97, 73 | 89 | 716 |
| 03:17 | 2x4 + 16 | build 2 | 16.9 / 157 / 310 / 340 | 198, 134, 71 | 86 | 252 |
| 03:18 | 0.1, 2x8 | `dd8c4df` | 17.2 / 32.0 / 60 / 97 | 167, 106, 92 |  | 446 |
| 03:18 | 2x8 + 16 (193 cores) | build 2 | 14.7 / 30.3 / 47 / 95 | 129, 113, 86 | 84 | 248 |
| 03:18 | 2x8 | build 2 | 18.6 / 179 / 392 / 534 | 237, 153, 87 |  | 450 |
| 03:18 | 2x6 + 8 | build 2 | 19.4 / 271 / 457 / 491; 4,110 refused, 0 unknown | 159, 140, 60 | 41 | 299 |
| 03:21 | 2x4 + 16 | build 2 | 13.9 / 24.0 / 29 / 46 | 93, 50, 29 | 52 | 246 |
| 03:21 | 2x4 + 16, chain | build 2 | 13.6 / 25.8 / 50 / 69 | 110, 36, 29 | 67 | 254 |
| 03:21 | 2x4 + 16, windows 2 ms | build 2 | 13.0 / 22.8 / 27 / 37 | 85, 28, 18 | 61 | 239 |
| 03:21 | 2x4 + 16, slot 2 ms | build 2 | 15.8 / 26.2 / 32 / 51 | 31, 23, 22 | 88 | 227 |
| 03:22 | 2x4 + 16 | build 2 | 15.7 / 28.8 / 36 / 58 | 180, 67, 43 | 69 | 331 |
| 03:22 | 2x4 + 16, S | build 2 | 13.8 / 25.6 / 46 / 104 | 122, 99, 60 | 62 | 250 |
| 03:23 | 2x4 + 16, S, B | build 2 | 12.9 / 28.0 / 64 / 111 | 149, 61, 36 | 30 | 337 |
| 03:23 | 2x4 + 16, S, D | build 2 | 13.3 / 23.3 / 35 / 55 | 108, 47, 31 | 62 | 191 |
| 03:23 | 2x4 + 16, S, L | build 2 | 14.7 / 28.6 / 38 / 62 | 132, 73, 69 | 87 | 186 |
| 03:23 | 0.1, 2x8 | `dd8c4df` | 17.2 / 29.4 / 37 / 47 | 152, 97, 86 |  | 347 |
| 03:23 | 2x4 + 16, chain, S, D | build 2 | 14.4 / 27.3 / 61 / 144 | 120, 85, 63 | 83 | 190 |
| 03:24 | 2x4 + 16, windows 2 ms, S, B, D | build 2 | 13.3 / 30.5 / 53 / 82 | 143, 72, 39 | 78 | 271 |
| 03:24 | 2x4 + 16, windows 2 ms, S, D | build 2 | 13.6 / 29.2 / 55 / 74 | 157, 61, 53 | 85 | 222 |
| 03:25 | 2x4 + 16, S, B | build 2 | 13.1 / 23.7 / 30 / 54 | 89, 27, 12 | 58 | 265 |
| 03:26 | 2x4 + 16, windows 2 ms, S, B | build 2 | 11.8 / 26.5 / 40 / 52 | 79, 23, 15 | 61 | 349 |
| 03:26 | 2x4 + 16, S, B, D | build 2 | 12.8 / 24.8 / 33 / 49 | 72, 50, 41 | 46 | 342 |
| 03:26 | 2x8, S | build 2 | 16.6 / 37.5 / 54 / 106 | 130, 74, 72 |  | 223 |
| 03:26 | 2x8, slot 2 ms, S | build 2 | 16.4 / 41.2 / 103 / 148 | 81, 71, 62 |  | 383 |
| 03:26 | 2x4 + 16, S, B, D | build 2 | 12.5 / 22.2 / 28 / 41 | 55, 41, 31 | 43 | 261 |
| 03:27 | 2x4 + 16, windows 2 ms, S, B | build 2 | 12.1 / 51.4 / 84 / 157 | 46, 40, 35 | 52 | 269 |
| 03:27 | 2x4 + 16, S, B | build 2 | 12.9 / 56.4 / 95 / 147 | 48, 35, 34 | 175 | 231 |
| 03:27 | 2x8, slot 2 ms, S | build 2 | 17.0 / 31.6 / 44 / 66 | 134, 65, 60 |  | 343 |
| 03:27 | 2x8, S | build 2 | 16.6 / 31.3 / 121 / 145 | 123, 79, 75 |  | 421 |

| Choice | What the runs show | Decision |
| --- | --- | --- |
| Routers on their own, or inside 2x8 | A p50 of 12 to 13 against 16.5 to 17, once tuned. Inside is no faster than 0.1. | `init` goes on advising routers. |
| 16 routers, or 8 before 2x6 | Eight stretch the send windows to 8 ms. One run. | 16 for this load. |
| Slots of 1 or 2 ms | Behind routers 1 ms is 2 to 3.5 ms faster. Inside 2x8 there is no difference. 0.5 ms collapsed beside a starved node. | 1 ms up to 12 datagrams a slot. |
| Send windows of 2 or 4 ms | 2 ms won p50 by about 1 ms in the three quieter comparisons, and lost by 0.3 to 1.4 in the three beside a starved node. p99 could not be told apart. | 2 ms for routers on their own. |
| Chain, or every replica sequences | The chain won p50 by 0.3 ms and lost it by 1.1, and its p99 was worse. Beside a starved node it collapsed where the other did not. It puts all of a shard's commands on one flow. | Every replica sequences. |
| S and B | About 1.8 and 0.9 ms of p50, from one pair each. | Kept. |
| D and L | D gained 0.3 to 0.5 ms, and L nothing. | Dropped. |

**Beside a starved node the second design's p99 was often worse than 0.1's:** 62 to 271 ms in most runs before 03:20, against 32 to 44. Those runs were before S, and we have
none after it with a node as starved.

## Slot clocks

Over all runs of the second design we took 5,124 readings of the skew. The median was 84 µs, the 99th percentile 370 and the largest 716, and 8 were over the default bound of 500.
The metric cannot see up to half a round trip, and the load's check sees only errors over 2 ms. So `init` now writes 1,500 µs for separate machines. Replication takes longer than that here, and the runs from 03:25 on had it.
