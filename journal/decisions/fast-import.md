# How fast can `import` go beside live payments?

**Answer.** It reads the file on six threads, sends through four gateways, and limits what it has in flight by the delay that it sees, instead of by a fixed rate.
**Date:** 2027-01-08. **Status:** stands. It replaces the pace of [import.md](import.md), whose rules for resuming still hold.

## The problem

An import opened 89,000 accounts a second by default, and at most 280,000. One thread parsed the file three times. Each request took several allocations and two hand-overs between
threads. After every 16,384 rows it waited for all answers, and synced a bookmark that listed each line.

## What changed

- Chunks of 2,048 lines are parsed on other threads. The file's digest is still taken in order, so that old bookmarks should match.
- A *lane* is a gateway on its own thread that makes first attempts only. Whatever it does not decide goes to the old sender, which has all the rules for retries.
- The check uses `read`, the cheapest request. Only an account that exists, and is not the bookmark's, is compared in full, at the old speed.
- A batch doubles while it takes under a quarter of a second, and the bookmark has runs of lines. More rows can thus be in doubt after a crash.

We did not time these one by one.

| The pace | |
| --- | --- |
| A higher fixed rate | Reasoned only. No one rate suits both a small cluster and a large one. |
| The router's quotas | Reasoned only. They begin at a latency of 30 ms, which payments would share. |
| **A window that follows the delay**, as in LEDBAT (RFC 6817) | It aims at 2 ms over the best delay that it has seen. |

## Measurements

`data/fast-import.sh` runs the cluster, the payments and the importer together. These are single runs on 12 cores of a shared machine at a load average of over 100, with the data in memory.
The file has 16-digit numbers and a currency. No payment was refused.

| Rows | Shards | Payments a second | Rows a second | The payments' p50 and p99 in ms, alone | During the first 4 or 5 s |
| --- | --- | --- | --- | --- | --- |
| 12 million | 1 | None | 0.79 million | | |
| 12 million | 2 | 300,000 | 0.80 million | 3.0, 5.2 | 3.5, 7.2 |
| 5 million | 1 | 300,000 | 0.74 million | 2.3, 3.1 | 2.9, 7.2 |

**The target was 3 million, and these runs miss it.** In the first, the shard's thread was 80% busy, with about 850 ns for a row, and the importer took 1.7 µs of CPU for one.

A second machine, with 32 cores, a disk and nothing else to do, was no faster: 0.70 million rows a second with one shard, 0.65 with two, and 0.53 with two beside a million payments a second. Their p99 was 12.1 ms
just before the import, and 6.6 in its first 5 s. Since a second shard gains nothing, the ledger is not the only limit. We suspect the window: a lane sends in lumps, and takes the time of its own lump for a queue.
Spreading each window over its round trip is the next thing to try.

## The memory for IDs

With 64 MiB of `id_memory`, the first version filled it in seconds, and 53,154 of 79,973 payments under the same certificate were refused. We had believed that dating an ID back frees its memory sooner.
But a page is forgotten only with its newest ID, and payments shared every page. IDs that are so far behind now have pages of their own, and the import limits its rate so that they take a quarter
of the memory. The same run then refused no payment.

## Wrong turns

- `csv_core::Reader` has a `clone` that leaves out some of its tables. We found that by reading it, and build a parser for each chunk.
- The first version no longer counted the batch under way as unsure while it ran. A resumed import then took an account that somebody else had just opened for its own. There is now a test for that.
