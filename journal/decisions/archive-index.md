# How does a lookup by ID stay fast when half of all changes come late?

**Answer.** Every change is stored a second time, as a short row in files that are sorted by ID. Changes that come on time are never merged once their files are large. Late ones are merged into a few sequences of files that do not
overlap. A lookup reads one 2 KB block of each. Decided on 2027-01-08, and it stands. [On 32 idle cores](#what-was-measured-on-32-idle-cores), with 300 million changes in memory, a lookup's p99 is 2 to 4 ms.

## The problem

With [life-cycle IDs](purchases.md) every clearing row may need its purchase's record, and every row is itself a late change. The archive [copied late changes to small runs](archive.md#finding-an-id) that were sorted by account, and
a lookup read each run whose IDs spanned its own. For clearing files that is all of them. The aims were a p99 within 10 ms and 200,000 rows a second on 300 million changes, in at most twice the time that 30 million take.

## The options

Only the last was built. The others were reasoned about.

| Option | Why not, or why |
| --- | --- |
| Do nothing | One more file to read for each million or two of late changes: about a hundred at 300 million. |
| Levels of Parquet files sorted by ID, for late changes only | This was the plan, and it bounds the files. But the purchase's first event is not late, and a lookup in our Parquet files took 0.5 ms or more: one change is in 22 pages of 1,024 rows. That is 2,000 a second for each core. Batches do not help, as a clearing file's keys fall on different pages. |
| An index of keys that points into the Parquet files | It finds the row quickly, and then pays the same to read it. |
| Bloom filters | One is still read for each file, and those of 300 million changes take 375 MB. |
| An embedded store, such as RocksDB | It lives on one disk, and edges read a bucket. |
| One merge tree for all changes | Every payment would be written again five to ten times, at 3 million a second, although payments arrive nearly sorted. |
| **Rows in two lists, timely and late** | It doubles the archive's size. |

A key is the ID's millisecond and 16 bits of a hash of the ID and its account. So the directory takes 12 bytes for a block, and IDs that are counters spread as well as random ones. A change that names a hold has a second row under that
hold's ID. Exceptions and resolutions have a list of their own, so listing them reads nothing else.

*Timely* first meant an ID within some seconds of its own change. But a shard that catches up after an hour shares batches with others, and each of those files would have spanned the hour. It now means within 3 s of the newest
change in its batch, which bounds a timely file's span whatever happens.

## What was measured on four busy cores

    cargo run --release --example archive_speed -- /dev/shm/a30 30000000
    cargo run --release --example archive_speed -- /dev/shm/a300 300000000

Every change is an event with a reference. Half are rows of purchases from anywhere earlier, which is the worst case for merging. Keys are drawn from the whole archive. The runs had four cores of a shared and very busy machine, whose
load was about 100 on 32 cores. **The archives were in memory** (`/dev/shm`), so no figure has a disk or a bucket in it. Each cell has three alternating runs, and [the raw results](../data/archive-index.md) have a fourth.

| Merge when the largest sequence is at most | Changes | Late sequences | One lookup's p99, ms | The same with nothing cached, ms | Batched keys a second | CPU for a key, µs |
| --- | --- | --- | --- | --- | --- | --- |
| a third of all (`9638b57b`) | 30 million | 2 | 0.4, 0.4, 0.4 | 6.4, 4.5, 4.5 | 199,000, 237,000, 208,000 | 13.9, 11.7, 13.2 |
| | 300 million | 8 | 3.1, 1.9, 2.7 | 12.1, 6.9, 9.9 | 128,000, 155,000, 119,000 | 25.9, 21.7, 27.2 |
| **a half (`a84d6a79`)** | 30 million | 3 | 3.6, 1.2, 0.6 | 9.7, 8.5, 10.3 | 176,000, 185,000, 174,000 | 15.1, 14.5, 14.3 |
| | 300 million | 2 | 4.5, 4.1, 6.7 | 9.9, 8.6, 8.9 | 188,000, 178,000, 133,000 | 14.9, 16.6, 16.3 |

We had guessed that merging by threes would leave about five sequences. It left eight, since merges that run beside the writing make uneven sizes. Merging by halves allows at most one for each doubling. Its two at 300 million are a
lucky point in that cycle: at the worst it has about eight, and then costs what the second row does. The CPU for writing was the same within the noise, at 230,000 changes a second for each core, their making included.

The p99 of a process that stays open is within the aim, and that of a new one is at it. Ten times the changes cost between 1.1 and 2.1 times the CPU. **200,000 keys a second on 300 million were not reached** on these four busy cores. At 15 to 27 µs
a key that needs three to six free ones, and [`clear`](clearing-by-events.md) needs as much again for itself. About a fifth of a lookup's CPU is the kernel's reading of blocks, and a seventh is scanning them.

Such a change takes 69 bytes in Parquet and 77 in the index. A large merge keeps its old files until it ends, and the 44 GB archive was seen at 51 GB.

## What was measured on 32 idle cores

This is a release build of `34da8bfc`, on 2027-01-08. The virtual machine had 32 AMD EPYC cores, 126 GiB of memory and Linux 6.18, and ran nothing else. Its host had other tenants. **The archives were again in memory** (`/dev/shm`),
so nothing here measures a disk or a bucket. The program's third pass, which asks the kernel to drop the files from its cache, therefore only repeats its second.

    cargo build --release -p clockwork -p clockwork-archive --bin clockwork --example archive_speed
    export PATH=$PWD/target/release:$PWD/target/release/examples:$PATH
    archive_speed /dev/shm/a30 30000000
    archive_speed /dev/shm/a300 300000000

The first call writes its archive, which took 26 s and 377 s, and then times it. That is run 0. The two commands then took turns three times, each followed by [a run of `clear`](clearing-by-events.md#measured-on-32-idle-cores).
Both archives had three late sequences. Times are the median, the p99 and the longest, in ms, of 2,000 lookups with the archive kept open, and of 200 that each open it anew. The last column is how long all the cores together waited for the host, over the whole run with its clearing.

| Changes | Run | Kept open | Opened anew | Third pass | Batched keys a second | CPU for a key, µs | Wait for the host, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 30 million | 0 | 0.49, 0.80, 15.0 | 1.6, 4.0, 4.7 | 1.5, 2.1, 2.3 | 568,000 | 13.1 | not taken |
| | 1 | 0.45, 0.74, 5.1 | 2.4, 3.9, 4.1 | 2.1, 3.3, 3.4 | 489,000 | 13.2 | 0.38 in 119 |
| | 2 | 0.48, 0.73, 4.3 | 2.4, 4.0, 4.2 | 2.2, 3.4, 3.5 | 456,000 | 13.1 | 0.32 in 116 |
| | 3 | 0.47, 0.73, 4.9 | 2.5, 3.9, 4.9 | 2.1, 3.4, 3.6 | 407,000 | 14.6 | 0.33 in 63 |
| 300 million | 0 | 0.46, 2.0, 20.4 | 1.7, 2.6, 4.2 | 1.5, 2.1, 2.6 | 535,000 | 16.0 | not taken |
| | 1 | 0.50, 1.7, 5.2 | 2.5, 3.6, 4.3 | 2.3, 3.2, 3.3 | 470,000 | 16.7 | 0.35 in 118 |
| | 2 | 0.47, 1.7, 4.7 | 2.5, 3.5, 3.8 | 2.5, 3.3, 3.4 | 505,000 | 16.0 | 0.31 in 64 |
| | 3 | 0.57, 2.0, 5.7 | 2.7, 3.7, 3.9 | 2.7, 3.5, 3.8 | 505,000 | 16.2 | 0.21 in 61 |

- **The p99 within 10 ms is met,** at 1.7 to 2.0 ms on 300 million, and at 3.7 ms or less for a reader that opens the archive anew.
- **Twice the time of 30 million is met by every figure but one.** The medians, the batches and a new reader's p99 are within a tenth. The p99 of a reader that stays open is **2.3 times** as long, 1.7 ms against 0.73.
  The likely cause is that its 2,000 lookups meet 481 files for the first time, and not 49, and must read their directories. We did not test that.
- **The index gives 470,000 keys a second or more,** but `clear` as a whole [misses its 200,000 rows](clearing-by-events.md#measured-on-32-idle-cores).

Three late sequences are near the good end of the merge cycle. The bad end, about eight, was not measured on this machine.

## Left open

- Archives of earlier releases get no index. Their IDs are looked up in the Parquet files, as before.
- A merge is dropped when an archiver comes or goes, and begins again. Files that meet no others are taken over as they are, but a very long merge may still be interrupted often.
- A reader keeps 256 MB of directories, which is enough for about 300 million such events. Beyond that a batch reads directories again.
- The archiver's cost at 3 million changes a second was not measured again with the index.
