# Taking a snapshot while slots flow

**Where rows and holds lie has changed: see [accounts-by-bucket.md](accounts-by-bucket.md).**

## The problem

A checkpoint must be the exact state at one slot. Writing 60 GB takes minutes, during which 3 million commands a second
keep changing it. There is no time to stop, no memory for a second copy, and no disk bandwidth to write it all each time.

## What we built

The state has three kinds of data, and each is saved in its own way.

| Data | Changes | How it is saved |
| --- | --- | --- |
| Balances and limits | All the time | All of them each time, packed. A cursor walks the array; an account ahead of it that is about to change is written early and stamped. |
| Profiles | Seldom | As a log: only those that changed. The emptiest parts are rewritten once dead records pass 15% of the live ones. |
| Remembered requests | Only appended | Each page once, as it lies in memory. |

Early writing puts accounts in a different order on each copy, so the digest is a sum of hashes. The sums for profiles and
pages are kept as they change, so what is not written again is not hashed again.

## Early writing or copying pages

We replayed the benchmark's Zipf traffic (80 million accounts, 5.1 GB of cache lines, 3 million commands a second) against
a cursor that moves evenly, and counted what each method must set aside. This is a count from a script, not an implementation
of the alternatives.

| The scan takes | Accounts written early | Copying 4 KiB pages ahead of the cursor | Copying huge pages | `fork`, 4 KiB pages |
| --- | --- | --- | --- | --- |
| 1 s | 0.59 M (about 7 MB) | 1,884 MB | 5,112 MB | 3,108 MB |
| 4 s | 1.89 M (about 23 MB) | 3,737 MB | 5,121 MB | 4,920 MB |

We had expected Zipf traffic to be kind to page copying. It is not: the long tail dirties most pages within seconds. And
what is written early is no extra work at all, since the cursor then skips it.

Two more were only reasoned about. A second balance in each account's cache line needs no early writing, but must be doubled
for every field that is added. A fuzzy snapshot, mended by replaying the log, has no digest that copies can compare.

## Measurements

`cargo run --release --example ledger_speed`, with 1 GiB of IDs, on a **busy** 32-core virtual machine; two runs each.
The benchmark keeps every part in memory, so each byte of a part is also a first touch, which is most of a poll's cost.

| Accounts | All polls together | A poll: p50, p99, worst | Payments/s before, and meanwhile | Loading |
| --- | --- | --- | --- | --- |
| 20 M | 0.8-1.0 s | 25 µs, 74 µs, 0.7-1.9 ms | 7.0-7.7 M, 6.9-7.3 M | 2.6 GB in 3.4-3.6 s (5.6 s with no warmer) |
| 80 M | 1.8-2.7 s | 41 µs, 110 µs, 0.7-3.2 ms | 6.4-6.5 M, 5.4-5.8 M | 7.4 GB in 8.9-10.1 s |
| 4 M with 686-byte profiles, first snapshot | 4.1 s | 25 µs, 146 µs, 4-7 ms | 7.1-8.5 M, 7.6 M | 4.1 GB in 3.7-4.3 s |

Loading runs on one thread, with four or eight warmers ahead of it. We aimed for 15 GB in 10 s; at these rates it takes 14 to 16.

## What failed

At first a snapshot always did the accounts before the pages of IDs. In a ledger's first snapshot every page is owed, so each
time the ring came round, one command had to copy a whole 2 MiB page. A slot's p99.9 during the snapshot was 2 to 3 ms. Now a page
goes first when the ring is within four pages of it, and the p99.9 was 0.7 ms at 20 million accounts and 0.8 ms at 80 million.
