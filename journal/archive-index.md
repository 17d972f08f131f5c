# How does a lookup by ID stay fast when half of all changes come late?

**Answer.** Every change is stored a second time, as a short row in files that are sorted by ID. Changes that come on time are never merged once their files are large. Late ones are merged into a few sequences of files that do not
overlap. A lookup reads one 2 KB block of each. Decided on 2027-01-08, and it stands.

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

## What was measured

    cargo run --release --example archive_speed -- /dev/shm/a30 30000000
    cargo run --release --example archive_speed -- /dev/shm/a300 300000000

Every change is an event with a reference. Half are rows of purchases from anywhere earlier, which is the worst case for merging. Keys are drawn from the whole archive. The runs had four cores of a shared and very busy machine, whose
load was about 100 on 32 cores. **The archives were in memory** (`/dev/shm`), so no figure has a disk or a bucket in it. Each cell has three alternating runs, and [the raw results](data/archive-index.md) have a fourth.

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

## Left open

- Archives of earlier releases get no index. Their IDs are looked up in the Parquet files, as before.
- A merge is dropped when an archiver comes or goes, and begins again. Files that meet no others are taken over as they are, but a very long merge may still be interrupted often.
- A reader keeps 256 MB of directories, which is enough for about 300 million such events. Beyond that a batch reads directories again.
- The archiver's cost at 3 million changes a second was not measured again with the index.
