# The archive

> Partly replaced on 2027-01-08. The Parquet files stand. The one manifest and its one writer gave way to [several archivers](several-archivers.md), and the list of stragglers to [an index](archive-index.md).

The archive is the feed in Parquet files that are sorted by account, with one small manifest as its only commit. The same files serve DuckDB, Spark and
lookups, so there is no database to run. Changes with old IDs have an index of their own, without which a lookup reads every later file.

[late-requests.md](late-requests.md) says how the ledger uses the archive's word.

## The problem

Nothing could be looked up after the feed had dropped it, and a reversal that came four minutes late left the cardholder debited. `feed --format parquet` wrote files, but in the
feed's order, so finding one account meant reading them all. It took a minute to show a change, and at 0.5 µs a record on one thread it could not keep up with 3 million a second.

Three readers want different things. Settlement wants few large files that never change. Support wants one account's rows within 100 ms. A late request wants the last second's
changes, and an exact statement of how far the archive is complete.

## Where the records go

Only the last was built. The others were reasoned about.

| Option | Why not, or why |
| --- | --- |
| A database beside the files, such as PostgreSQL or ClickHouse | A second stateful service at 3 million rows a second, and two copies whose ends must be compared before money moves. |
| An embedded key-value store as the index | It lives on one disk, so edges on other machines would need a server in front of it. |
| Iceberg or Delta Lake | They solve the commit, but a commit a second needs their maintenance jobs, and neither finds an ID. The layout here can be registered with either. |
| DuckDB or DataFusion inside the edge, for lookups | A query engine in the payment process, which would still need the manifest to choose files and say how far they reach. |
| **Sorted Parquet, read through its page index** | The `parquet` and `object_store` crates do the encoding and the storage. What is ours is the manifest, and the choice of pages. |

A file has all shards' changes for a range of slots. Files by shard would let several processes share the work, but a late request needs one point up to which *every* shard is complete, and a
split would change the layout. One process turned out to be enough.

Published files are never merged or replaced, so a wildcard sees each change once without reading the manifest. The price is that a quiet feed, which publishes a small file every minute, is stored
twice: lookups get merged copies.

The Parquet library writes no page checksums, and money is given back on a lookup's word. So each file has a checksum for every 16 KiB, between the pages and the footer, where other readers do not look.
A test flips a bit in every byte of a file, and cuts it at every length.

## Finding an ID

An ID begins with its time, so the manifest keeps the range of those times for each file. We first thought that enough. But a reversal has the ID of what it reverses, and an expiry that of its hold, so
one late reversal widens its file's range to a day, and at any real rate every file has one. The target of 100 million records hides this, since they are only 50 files. A day at the peak is 130,000.

`archive_speed FOLDER 5000000 1000 1000` makes 5,000 small files, as many as 55 minutes of the peak, with one change in a thousand a day late. These are 100 lookups by ID with the files in the page cache,
in three runs each on a very busy machine:

| | Median, ms | p99, ms | Extra space |
| --- | --- | --- | --- |
| One range for each file (`9a72201`) | 40, 40, 72 | 86, 111, 216 | |
| **IDs over a minute old are copied to a list of their own (`d6a5134`, which removes the other)** | 0.5, 0.9, 0.7 | 0.9, 18, 3.6 | 0.1 bytes a record |

The first grows with the age of the ID, and the second with the number of late changes since, by a file for each million or two. A Bloom filter for each file would still be read once for each file.
Expiries are left out of lookups by ID, because there can be as many as there are holds.

An account's transactions have no such index. A page reads files from the newest back, 256 at most, which at the peak is three minutes. That suits the last hour, or a known time. For a year of one account
at that rate, run a query.

## At the peak

    testing/harness/scripts/archive target/release/clockwork --to /dev/shm -- --accounts 20M --gateways 2000 --rate 3M --seconds 26 --history-share 0.03

This is `aa3ed9d` on one quiet 32-core machine, which two replicas of two shards, a spare, the load tool and the archiver share. Runs with and without the archiver alternated, and all have the
feed on. Memory stands in for the archiver's own disk. Every run decided 3.0 million a second with no refusal, and its check was clean.

| Archiver | Ledger's p50, ms | Ledger's p99, ms | Most that the archive was behind, s | Its CPU for a record, µs |
| --- | --- | --- | --- | --- |
| None | 7.5, 6.8, 6.7 | 26.5, 15.7, 31.5 | | |
| Writing to memory | 8.3, 8.1, 7.8 | 28.0, 29.0, 26.1 | 2.0, 2.0, 2.2 | 1.44, 1.37, 1.34 |
| Writing to the nodes' disk, for 15 s | 9.0 | 26.7 | 1.9 | 1.49 |

One process keeps up, with about four cores and at most 1.7 GB of memory, and the lag does not grow. On the nodes' own machine it adds about 1 ms to the median, although it has the lowest priority. The p99 is within the spread
of the runs without it, none of which held 10 ms. We did not measure it on a machine of its own, where only the nodes' cost of serving a reader would remain ([feed.md](feed.md)).

Each of the three runs left 102 million records in 2.78 GB, of which 20 million are openings. That archive was copied to the disk, and dropped from the page cache before every lookup. The disk is virtual, and its host may have
cached it. Each row has 100 lookups from each run:

| Lookup | Median, ms | Slowest, ms |
| --- | --- | --- |
| By ID, over HTTP | 2.8, 2.5, 2.8 | 5.3 |
| By ID, with `clockwork lookup` | 11.3, 10.4, 11.1 | 14.5 |
| An account's transactions, over HTTP | 11.6, 10.9, 11.5 | 19.2 |
| The same with `clockwork lookup` | 27.3, 25.4, 27.0 | 36.2 |

These payments have no references. With one on each, `archive_speed` stored 51 bytes a record instead of 33, and took 1.5 µs instead of 0.9, on a busy machine. That mix was not run at the peak.

At first one thread encoded each file, four files at once. By those figures that leaves nothing to spare with references, and a file takes two or three seconds to appear. Since `45be80b` the row groups of a file are
encoded on up to eight threads. A backlog of 19.6 million records then took 3.5 and 4.0 s.

## What failed

- **Spark could not open the files.** IDs had Parquet's type for UUIDs, which DuckDB and pyarrow read, and Spark 4.3 refuses (`PARQUET_TYPE_ILLEGAL`). They are now plain bytes. Spark and DuckDB then gave the same
  count, sum and distinct IDs for 300,000 records. That was by hand: the tests run only DuckDB.
- **`rclone serve s3` is not S3 enough,** although it does for backups. It answers a range with status 200, which `object_store` rejects, and ignores `If-Match`. The tests use moto. No real bucket was tried, and
  no lookup in one was timed. A lookup by ID takes four round trips in a row when the footer is cached.
- **A lookup right after an approval would have said 404,** truthfully "up to" a moment ago. Now a miss on a recent key sends a read through the ledger, and waits until the archive has passed that.
- **The router of `dev` refused late requests itself,** since it enforces the retry window. It now lets them pass.

To see that the tests of late requests can fail, we had the edge claim that the archive was complete up to 100 ms ago. Both failed with money given back twice.

## Left open

After `recover accept-loss` the archiver takes out what the cluster lost. It does not look for the opposite: an entry at the end of the survivor's log that was never committed before, and now is. The archive
may have passed that slot without it. This was reasoned about and not seen. Those requests were never answered from that entry, and are in the range that the operator is told to reconcile.
