# What makes a sync long, and what the log and the feed cost

**Question.** The sync made most of the tail. Is the disk the limit, what stalls it, and does a second sync in flight help?

**Answer.** The disk is no limit: it took 2.1 to 2.9 GB/s. Removing files stalls syncs most, and a growing page cache comes second. The feed did both, and now does neither. A second sync in flight gains
nothing on a calm disk, and up to a few milliseconds at p99 on a strained one, so we allow it. Slots stay at 1 ms. The log and the feed are cheaper than they were, but both miss their budgets of 90 ns.

**Date.** 2027-01-08. **Status.** It stands. It replaces what [disk-tails.md](disk-tails.md) says about removals and about a second append.

[The raw results](../data/syncs/results.md) have every run. All machines were virtual, with 32 cores and one virtio disk that has a write cache and no FUA. The machine on which we looked has ext4 with `discard` and without a
journal, so we learnt nothing about journals. Times are in milliseconds.

## One cause at a time

    gcc -O2 -pthread journal/data/syncs/probe.c -o probe
    S=3 journal/data/syncs/probe.sh FOLDER peak     # or top
    journal/data/syncs/long.sh FOLDER 2             # 1 to 5

The probe times a slot until both replicas have it durably. `peak` writes two logs as 3 million a second do, and `top` four as 8 million do. Each cell is the median of three runs of 3 s on a quiet machine.

| Beside the logs | `peak`: p50, p99 | The logs' cores | `top`: p50, p99 |
| --- | --- | --- | --- |
| Nothing | 0.36, 0.5 | 0.14 | 0.50, 0.8 |
| Checkpoints, over old files | 0.36, 0.6 | 0.16 | |
| A buffered feed, over its old files | 0.37, 0.6 | 0.16 | 0.47, 0.8 |
| A feed with direct I/O, over its old files | 0.34, 0.6 | 0.15 | 0.50, 0.9 |
| **A buffered feed that removes its old files** | 0.33, **2.8** | 0.15 | 0.55, **6.6** |
| The first lap, stamped ahead | 0.37, 0.9 | 0.18 | 0.78, 1.7 |
| The first lap, not stamped | 0.56, 0.7 | 0.27 | 0.80, 1.1 |
| As much as the disk takes | | | 1.33, 2.8 |

Short runs have misled us before, so four more lasted 50 to 80 s, with four logs in their first lap, a feed and checkpoints. At 1,150 MB/s, p99 was 1.9 over old feed files and 2.8 in new ones.
The host's spells of [disk-tails.md](disk-tails.md) did not come, but no run lasted ten minutes. At the peak, a buffered feed that only grew had a p99 of 2.7 and took 0.43 cores, against 1.3 and 0.08 over
old files. We take the cause to be the page cache's first touch of the guest's memory, as the short runs showed it only the first time.

So a full feed now renames its oldest file and writes over it, unless somebody is reading that file. It keeps four files in the page cache, and drops the rest. Direct I/O would save another 13 ns, but every reader would then go to the disk.

**Not done:** freeing a file of 2 GiB stalled syncs for 70 and 74 ms, and in steps of 1 MiB for 4 and 30 ms. A folder that is cleared still removes its log at once, which stalls other members on that disk.

## A second sync in flight

The long runs changed between one and two every 100 ms. These are the medians of the p99 of each 10 s.

| | One | Two |
| --- | --- | --- |
| The peak | 1.2 | 1.1 |
| The peak, with a growing page cache | 2.8 | 2.5 |
| 8 million, over old feed files | 1.9 | 1.9 |
| 8 million, in new files | 3.2 | 2.1 |
| A disk that nine builds shared | 9.0 | 6.1 |

The short runs showed 0.1 at most on a calm disk, and we nearly gave it up. The second write begins only while the first is still in flight, so a calm disk pays nothing. By reasoning, a disk that is at its cap of requests a second
loses, as each of the two then takes twice as long.

Every sector now says how far the log was synced when its batch began. **A broken batch is torn only if no sector says that it was synced** (`log/end.rs`). One bit for "the batch before was in flight" would not do: two batches that are wholly lost
would pass for one. Zeros and garbage are damage in both batches, as before. The one fault that a folder cannot show, a disk that puts back what it had before a synced write, now reaches the last two batches instead of one, until the next batch or the end mark.
A seal, a trim and a configuration never begin beside another batch, because no end mark follows a seal. `two_in_flight.rs` tries all 65,536 tears of two pages across the ring's end, and `model.rs` lets either batch finish first.

The planted bug `FullBatchIsFullLog` showed only between two batches, a moment that a busy log no longer has. A unit test in `ordering/witness.rs` has taken its place.

## The first lap

A new ring is written twice, so the two logs take 76 bytes for an authorization until they come round, and 38 afterwards. We kept that.

- Without stamps, a zeroed sector of the last batch is a torn write, byte for byte ([the bug](../bugs/torn-write-in-the-first-lap.md)). Syncs also have a higher median and take more CPU, as the table shows.
- Asking the file system which blocks were never written would make safety rest on each file system's order of writes. We only reasoned about it.
- Stamping the whole ring at the start writes the same bytes in one burst, and fills a developer's disk.

Stamping is now a job of its own, in steps of 1 MiB, so that few syncs meet changed metadata. We did not measure that alone.

## CPU

    cargo run --release -p clockwork-storage --example storage_speed -- /dev/shm

| Nanoseconds for an authorization on one replica, in three runs on a busy machine | Before | Now |
| --- | --- | --- |
| The log, on the core thread | 3.3 to 3.7 | 4.1 to 4.6 |
| The log, on its own thread | 13.1 to 14.8 | 5.9 to 6.9 |
| Reading the log | 9.5 to 10.2 | 6.9 to 7.9 |
| Encoding the feed | 22.7 to 25.2 | 6.9 to 8.0 |

The dense form was worked out twice, once only for its length. The feed built a whole `Change` for each payment. Our first rewrite kept one general loop, and stayed far from the floor. Tight loops over runs of plain commands, whose length is fixed, did the rest.
Both forms are unchanged, at 19.1 and 21.8 bytes. An opening takes the feed 126 to 141 ns, a little more than the 101 to 123 before.

    clockwork bench --shards 2 --accounts 10M --gateways 2000 --rate 3M --seconds 8 --history-share 0.02 --set id_memory=2GiB

These runs alternated on a quiet machine, and all checks were clean. The second commit has much other work too, so only the disk's threads compare.

| | The log's threads, cores | Bulk threads | Sync p50 | Sync p99 | Requests' p99 |
| --- | --- | --- | --- | --- | --- |
| `9ffd6fe8` | 0.78, 0.78, 0.76 | 0.85, 0.87, 0.94 | 0.58, 0.64, 0.64 | 2.8, 3.1, 3.6 | 16, 16, 19 |
| `356dae5c` | 0.62, 0.61, 0.64 | 0.75, 0.77, 0.79 | 0.51, 0.51, 0.51 | 2.8, 2.6, 3.1 | 23, 19, 22 |
| The same with `feed_bytes=0` | 0.61, 0.64 | 0.42, 0.49 | 0.45, 0.48 | 2.3, 2.6 | 16, 56 |

So the log's threads take 207 ns in place of 258, and two thirds of that is the kernel's. A sync costs about the same whatever it carries, so this follows the number of shards: the probe's four logs took 0.49 cores in their first lap, or 163 ns.
The feed takes about 105 ns on the bulk threads, and nothing that we could see on the core thread. The requests' p99 was **worse** on the later commit, whose routers took 1.2 more cores. We did not find out why, and these runs cannot show whether the feed still costs anything at p99.

## Slots of 0.5 ms

In the probe they raised the logs' cores from 0.14 to between 0.23 and 0.28. One run of the command above with `--set slot_micros=500 --set skew_bound_micros=250 --set crash_after=100` took 13.6 cores in place of 11.6, and did not keep up. Padding would add about
3 bytes, and the protocol's page tells users that a slot's number is its Unix millisecond. The default stays.

## The archiver

`testing/harness/scripts/archive`, with those options for 20 s and the archive in memory, stored 75 million records at 2.2 µs of CPU each. By 5 s, it was at most 2.1, 2.5, 2.8, 3.5, 3.5 and 3.5 s behind. So it kept up, with little to spare, in one short run.
On the nodes' own machine it raised the ledger's p99 to 101 ms.
