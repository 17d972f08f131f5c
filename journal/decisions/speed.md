# The second design's speed on one machine

At the peak on one machine the second design was about 1 ms slower than release 0.1 at the median, and took 2% more cores. With the changes below it is faster than 0.1 on a quiet host with up to 10 million
accounts, on about 5% fewer cores. With 80 million accounts we had only busy hosts: the saving in cores held, the p99 could not be told from the noise, and no window of 10 s kept 10 ms.

[data/speed.md](../data/speed.md) has every run. All are of 2x2 nodes with 2,000 gateways at 3 million authorizations a second, and every check was clean. Latencies are in milliseconds.

## The problem, and how we knew

Profiles showed two kinds of thread near saturation. The routers' eight I/O threads were 80% busy, two thirds of that in the kernel, and most of the rest waiting for memory at about 180 ns a miss. The four core threads were
75 to 90% busy. The traffic has bursts of up to twice the mean rate, and a thread that busy turns each burst into a queue. With the log in memory and no bursts, p99 was 6.6 to 6.8 in three runs of four.

## The options

Each cell is the median p50 / p99 / cores of three or four runs of 3 s with 2 million accounts, shuffled on one quiet machine. The rows are cumulative.

| Kept | | |
| --- | --- | --- |
| Release 0.1, for comparison | 6.4 / 11.0 / 10.4 | |
| The start (`93faf8d`) | 7.6 / 13.3 / 10.7 | |
| The ledger stops every 0.125 ms, not every 0.5 ms, and speculates whenever it has no backlog (`5b6a2fc`) | 6.3 / 11.0 / 11.0 | A tick that waits behind the ledger costs its requests a whole slot. |
| Fewer cache misses (`41d5665`) and zeros ahead of the log (`6294ce7`) | 5.8 / 20.6 / 10.7 | p99 was 9.6, 10.4, 31 and 36. See the last section. |
| Huge pages for the busy threads' heaps (`9a9b3f4`) | 5.4 / 10.0 / 10.3 | Measured by glibc's own switch for all heaps. We built it only for those threads. |
| Send windows of 4 ms, not 3 ms (`f6e65ea`) | 5.4 / 9.0 / 9.4 | A fifth fewer messages. The routers win back what the longer window costs. |

The last row changes only local clusters, as `init` already wrote that window. Release 0.1 would probably gain from it too, which we did not measure.

**Cache misses.** A connection's counters now lie inside it, acknowledged answers are dropped unread, each I/O thread has its own histogram, and the router and the client prefetch a batch's memory. The ledger prefetches one line of
an index instead of two, which alone made it 4 to 7% faster in `ledger_speed`. We did not time the others singly.

**Zeros ahead of the log.** The first write to a preallocated block makes ext4 sync its own records too. Writing 256 KiB of zeros ahead took the median sync from 0.8 ms to 0.5 ms, and the median latency at 10,000 requests a second from 2.15 ms to 1.95 ms.
The price is that the log's first lap is written twice: about 130 bytes for an authorization instead of 100, until the log has wrapped.

| Not kept | Result | Against |
| --- | --- | --- |
| Routers send at once, not at their tick | 7.1 / 14.6 / 11.2, on a busy host | 6.4 / 12.1 / 11.0 |
| No speculation | 6.1 / 11.0 / 10.2 | 5.4 / 10.0 / 10.3 |
| Three I/O threads in a node, not two | 5.5 / 11.2 / 11.4 | The same |
| Eight iterations of an I/O thread in a slot, not four | 5.4 / 17.6 / 10.7 | The same |
| Closing a slot 0.1 ms before its end, not 0.25 ms | 5.0 / 9.3 / 10.4 | The same. It is within the spread, and leaves no slack for a late tick. |
| Three shards (10 million accounts) | 7.6 / 15.4 / 12.5 | 6.2 / 11.7 / 10.1 |
| Stopping every 0.25 ms (the same) | 6.3 / 11.0 / 9.8 | The same. Within the spread. |
| Fat link-time optimization (the same) | 6.1 / 19 / 10.1 | The same |

These were switches in a trial build, and were not committed.

## Our datagrams against plain TLS

One build, in which a switch kept the routers from offering datagrams, on a host that was busy in half of the runs:

| | p50 | p99 | The routers' cores | The load tool's cores |
| --- | --- | --- | --- | --- |
| Datagrams | 9.1, 7.1, 6.6 | 17, 15, 15 | 6.6 to 6.9 | 11.5 to 12.0 |
| TLS over TCP | 14.7, 16.6, 13.0, 12.0 | 26, 31, 34, 20 | 7.9, of the 8 that their threads can use | 12.8 to 13.3 |

**The datagram transport stays.** TLS saturated the routers, so with more threads it would have had less latency and taken more cores. QUIC was not tried, and nobody outside has yet reviewed the transport's cryptography.

## A busy replica was taken for a slow one

With a spare, which is the default, the same runs had a p99 of 26 to 113 ms. Near saturation one replica of two is always the first to fall behind with applying, and its peer evicted it as slow. The shard then had to take it back under full load.
That happened in four runs of four. Since `783a629` only closing slots and confirming them count as lateness, and it happened in none of seven. The price is that a replica whose CPU is just a little too slow stays on the path.

## No rest before the load

The load tool used to wait up to 35 s after opening the accounts, for the disks to settle, and nodes served while they were still touching memory. Now a node serves only after that (`e8aa19d`), and the tool does not wait (`dcbbeea`). The first two seconds,
which `bench` leaves out, still have a p99 of 27 to 51 ms at full size. We think that is the send windows, which take several steps of 25 ms to go from none to 4 ms, but did not confirm it.

## What is left

- **The core thread.** With 80 million accounts it is 90% busy, about half of that in the ledger. The next step is a thread for the ledger alone, or forwarding on the I/O threads.
- **Cores.** We aimed at 60% of 0.1's, and have 95%. The kernel's work on gateways' packets alone is about a third of 0.1's cores, and only longer send windows reduce it.
- **Bytes to disk.** We aimed at 55 for each authorization, and still write 106. A page of the idempotency table could be stored as its balances and outcomes alone, about 4 bytes of 28, with the rest read from the log and checked against the part's hash.
  The log would then have to be kept for as long as the page, which changes recovery, copies and backups. We did not build that.
- **Spells with fast syncs.** With 2 million accounts, 7 of 32 runs with the zeros ahead of the log had a p99 of 17 to 40 ms, and none of the 20 without them. Those nodes were too small to touch their heaps beforehand. Among 16 runs that did, one had such
  a spell. We suspect a saturated core thread, but have not found the cause, and have not ruled out the zeros.
- **Not run here:** ten minutes, three replicas, a hot account, 5 million a second, a rejoin of 15 GB, and the other systems.

## Wrong guesses

- We expected routers that send at once to win back the median. The time was lost behind the ledger.
- We expected speculation to be too dear for a busy shard, as [it had been](when-to-apply.md). In short steps it costs 0.2 cores and saves 0.7 ms.
- We thought that the ledger's prefetches were being dropped, and tried real loads. They were no faster.
