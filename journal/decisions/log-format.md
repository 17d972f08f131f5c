# The log's format, and how files are allocated

## Telling a torn tail from corruption

Rule 11 forbids dropping a synced batch, and a crash often leaves an unsynced one that must be dropped. A shard
whose every copy lost power cannot call each torn tail damage, or it would never start. These options were
reasoned about; only the last was built.

| Option | Verdict |
| --- | --- |
| One checksum for each batch, and cut at the first bad one | A flipped bit silently shortens the log. |
| The same, but look for a later batch | Right but for the last batch, which holds the newest answers. |
| A second copy of each header, elsewhere | Two writes for each sync, and both can be torn. |
| A checksum and a position in each 512-byte sector | Chosen. It costs 20 bytes in 512, or 3.9%. |

A torn write leaves each sector wholly old or wholly new, so its checksums all hold and some positions are of the
last lap. Rot breaks a checksum. Tests tear a two-page batch across the ring's seam in all 65,536 ways, and flip a
bit in every byte of a live log.

The remnants of a torn batch are erased before the next write. Otherwise a second torn batch of the same length
could be completed by sectors of the first.

One ring file was chosen over segments, unmeasured: it never creates or removes a file on the path of an answer,
and its disk budget is exact.

A batch holds at most one trim, one record and one seal, instead of a list in the order of the calls. A batch counts
wholly or not at all, so nothing is lost, and a batch that waits for room cannot outgrow the ring.

## Allocating the log

A small C program wrote 100 KiB with direct I/O and `fdatasync` once a millisecond, 3,000 times, on ext4 mounted
with `discard`. Beside it, a thread wrote 2 MiB files at 420 MB/s. Two runs of each, on a lightly used machine (load
2 to 4 on 32 cores). Times are in milliseconds, both runs shown.

| Beside it | Log file | p50 | p99 | p99.9 | Longest |
| --- | --- | --- | --- | --- | --- |
| Nothing | sparse | 0.19, 0.22 | 0.42, 0.43 | 0.58, 0.81 | 0.9, 1.0 |
| | `fallocate` | 0.24, 0.31 | 0.41, 0.51 | 1.28, 1.81 | 4.8, 2.6 |
| | zero-filled | 0.21, 0.23 | 0.46, 0.56 | 0.67, 4.00 | 1.7, 11.5 |
| New files | sparse | 0.29, 0.40 | 1.27, 1.42 | 3.91, 1.74 | 8.5, 3.1 |
| | `fallocate` | 0.27, 0.31 | 1.10, 1.51 | 1.42, 4.00 | 4.1, 5.3 |
| | zero-filled | 0.18, 0.18 | 0.83, 0.91 | 2.58, 3.06 | 4.1, 5.9 |
| New files, old ones removed | sparse | 0.43, 0.31 | 2.31, 1.92 | 4.40, 3.19 | 4.9, 4.1 |
| | `fallocate` | 0.39, 0.33 | 2.42, 2.26 | 7.99, 7.36 | 10.4, 9.6 |
| | zero-filled | 0.20, 0.27 | 1.62, 1.29 | 2.14, 1.83 | 5.9, 2.2 |
| Old files written over | sparse | 0.28, 0.41 | 1.37, 1.37 | 2.56, 1.61 | 3.6, 1.7 |
| | `fallocate` | 0.27, 0.32 | 1.16, 1.25 | 1.67, 1.69 | 2.4, 3.4 |
| | zero-filled | 0.19, 0.28 | 0.89, 1.22 | 1.51, 1.90 | 2.7, 8.7 |

I expected a log that was not zero-filled to be much slower, as each sync must also record new extents. It costs at
most 0.6 ms at p99 unless files are being removed, and only for the first lap. Zero-filling took 142 to 184 ms for
307 MB, which would be over 2 s for 4 GiB. Filling ahead of the head would need a lock shared with every append, and
was not built. So the log uses `fallocate`, which unlike a sparse file finds a full disk at once. Installing a 4 GiB
log takes 18 to 41 ms.

What did hurt was removal: it doubled p99. So a removed part's file is kept and written over. In a real checkpoint
1,409 of 1,412 parts had the same size, so only exact fits are reused.

The gain is not confirmed through the real `Store`, because the machine was busy by then (load 10 to 25) and others
were writing to the disk. Appends of 3,000 commands beside the same bulk work gave a p99 of 1.84 and 3.51 ms without
reuse, and 1.96, 3.68 and 3.96 ms with it. Without bulk work p99 ranged from 0.54 to 1.57 ms, and one such run had an
append of 86 ms. [coming-back.md](coming-back.md) has a later measurement on a quiet machine.

## Recovery

Five runs on that busy machine, with 4 million accounts and their profiles, and six threads warming memory:

| | Measured |
| --- | --- |
| Loading a checkpoint of 2.95 GB | 2.5 to 3.0 s. At that rate 15 GB would take 13 to 15 s; that was not run. |
| Only reading and checking its parts, on six threads | 2.0 to 3.7 s, so the disk is the limit. |
| Replaying 30 million authorizations (recovery less the load) | 4.6, 4.8, 4.9 and 5.4 million a second; 3.0 under a profiler at load 25. |
| Only reading and checking that log, 1.1 GB | 0.8 to 1.6 s, or 19 to 38 million commands a second. |

Replay is about at its target of 5 million a second, not safely above it. Reading runs ahead on its own thread, and the
profile puts the time in the ledger's `apply`.

## Wrong guesses

- The first format could not tell a log file that was all zeros from an empty log. Rereading the code showed it. The
  file now ends in a page that carries the log's salt.
- The first model in the property test assumed that a trim becomes durable only with its batch. It failed within 15
  cases: publishing a checkpoint can move the start of replay past entries whose trim is still pending. Those entries
  are void either way, so the store was right. The model now predicts exactly this, and the seed is kept.
