# Why does an archiver on the same machine delay payments?

**Answer.** Mostly because it takes five cores in bursts from a machine that has few to spare, and only secondly because of the disk. It was not still archiving the accounts' openings.
Its encoder now does less work, each file gets [two encoders, and its large buffers lie in huge pages](#two-encoders-for-each-file). The lowest priority and paced writes help payments, but let the archive fall ever further behind, so neither was kept. **Date:** 2027-01-10. **Status:** the target of a p99 of 15 ms is not met.

## The problem

`bench` ran no archiver, although every real cluster has one. With `dev`'s archiver, three runs of 0.4 at the peak had a p50 of 14 to 16 ms and a p99 of 56 to 77, against 8.5 to 10.5 and 18 to 45 without it.
There were three guesses: the archiver was catching up, it slowed the log's syncs, or serving the feed held up the nodes. `bench --archiver` now tells them apart, as it takes another folder for the archive and reports how far that is behind.

## What was measured

    clockwork bench --rate 3M --seconds 10 --accounts 20M --history-share 0.03 --archiver [/dev/shm]

This is the code of b8577b2e with [trials.patch](../data/archiver-beside-the-peak/trials.patch), before this round's other work on speed. The machine was a quiet virtual AMD EPYC with 32 cores, and the six variants ran in turn, three times.
At most 0.6 s were stolen in any run, and every check was clean.

| Archiver | p50, ms | p99, ms | Syncs' p99, ms | Its cores | Behind at first and at most, s |
| --- | --- | --- | --- | --- | --- |
| None | 9.0, 8.7, 8.3 | 18, 18, 17 | 2.3, 2.6, 2.6 | | |
| On the nodes' disk | Not recorded, 15.5, 12.3 | 2.2 million refused; 171 with 33,009 refused; 44 | 74, 14, 4.6 | 5.1 to 5.3 | 1.2 to 1.7, and 2.0 to 4.6 |
| In memory | 13.5, 11.9, 11.9 | 44, 42, 37 | 2.6, 2.3, 2.8 | 5.4 to 5.6 | 1.2 to 1.5, and 1.6 to 2.9 |
| In memory, with `SCHED_IDLE` | 10.8, 9.8, 9.8 | 37, 27, 26 | 2.8, 2.8, 3.1 | 3.5 to 4.3 | 1.9 to 2.9, and 5.2 to 7.4 |
| On the nodes' disk, by direct writes of 256 KiB with 0.5 ms between them | 19.4, 15.5, 15.0 | 80, 62, 66 | 25, 20, 23 | 2.5 to 2.8 | 5.6 to 5.8, and 10 to 11 |
| That, with `SCHED_IDLE` and four encoders | 10.6, 11.1, 9.8 | 33, 48, 21 | 10, 18, 5.1 | 2.1 to 2.5 | 6.8 to 7.0, and 14 |

- **It was not catching up.** It was under 2 s behind when the measurement began, which is its usual lag.
- **Most of the harm needs no disk.** With the archive in memory the syncs were as quick as without an archiver, and p99 still doubled. Nodes and load keep 21 of 32 virtual cores busy, and the archiver's eight encoders come in bursts.
- **Serving the feed costs the nodes little.** Their cores did not rise beyond the noise, and the same reads did less harm when only the archiver's priority was lower.
- **A shared disk adds stalls,** which in two runs of three ended in refusals. The guide already says to use a disk that no node uses.

## The options

| Option | Result |
| --- | --- |
| `SCHED_IDLE` | It took a third off p99, but the archive fell behind by about 0.4 s in each second. Nodes refuse payments once the feed is full, so this trades a delay for a stop. |
| Small direct writes, paced by the clock | We expected the syncs to wait less. They waited more, and the archiver fell behind as well. The checkpoints had shown the same: writes that are spread evenly meet more syncs. |
| A long time slice, so that any other thread that wakes goes first | It should have given the first option's gain without starving the archiver, and gained nothing: p99 was 33, 26 and 39 ms against 38, 25 and 33. It is in [long-slices.patch](../data/archiver-beside-the-peak/long-slices.patch). |
| **Less work for each change** | See below. |

## The encoder

Three quarters of the archiver's time went to encoding Parquet. It copied each group of 131,072 changes, which allocated once for each, and then passed over those 23 MB once for each of 27 columns. Seven columns each decoded the annotations again.
Decoding took 12% of the archiver's samples, and copying 10%. It now fetches 1,024 changes at a time, decodes each once, and encodes all columns while they are in the cache. The files have the same columns and pages.

The archiver then took 4.0 to 4.4 cores in five runs of six, and 5.2 in one from which 2.9 s were stolen, against 5.4 to 5.6 before. Those runs were of ca4d44b8, with the archive in memory and [the faster path](../runs/peak-with-the-faster-path.md).
Payments had a p50 of 6.5 to 9.0 ms and a p99 of 25 to 39, against 5.4 and 10 without an archiver. So its effect on p99 has hardly shrunk.

As a longer slice changed nothing, waiting for a core is probably not the cause. We now suspect that the bursts slow the ledger's threads through the cores and caches that they share, but have not looked at the stages during such a run.

## Fewer encoders and huge pages

[A trace](../runs/where-the-time-goes-on-one-machine.md) with the archiver showed 5,000 page faults in a calm tick of 100 ms and 22,000 in a slow one, against a few hundred at most without it. Stolen time rose with them.
These ran once each, for 10 s with the seed 11 and [trials.patch](../data/one-machine/trials.patch). The archive was in memory, and glibc's allocator was set by `GLIBC_TUNABLES`. The host grew calmer meanwhile, and the feed's scrub had lost its readahead.

| Archiver | p50 and p99, ms | Its cores | Most behind, s | Stolen, s |
| --- | --- | --- | --- | --- |
| As it is, with eight encoders | 10.2, 49 | 5.3 | 2.4 | 3.7 |
| It keeps freed memory, as a node does | 7.5, 36 | 4.1 | 1.4 | 2.3 |
| Three encoders | 7.2, 21 | 4.3 | 1.8 | 0.3 |
| Both | 6.9, 23 | 3.9 | 1.5 | 0.3 |
| Both, and huge pages (`glibc.malloc.hugetlb=1`) | 6.6, **16.5** | 3.3 | 1.5 | 0.5 |

Three encoders would slow an archiver that must catch up, so [few-encoders.patch](../data/one-machine/few-encoders.patch) uses eight for changes that are over 2 s old.
It gave 7.9 and 40 ms with 1.9 s stolen, and refused 3.8 million requests with 56 s stolen, so its gain is not shown. Huge pages looked best, but Debian 12's glibc takes that setting only as a process starts.

## Two encoders for each file

These ran for 8 s each on ffc15ef6 with [threads-and-memory.patch](../data/archiver-beside-the-peak/threads-and-memory.patch), with 20 million accounts and the archive in memory. They checked the answers of 1% of the accounts, and none was wrong.
The table has the runs that lost under 3 s to the host. Eight more lost 25 to 104 s, among them both without an archiver, and show nothing. All variants but the first also copy annotations, as below.

| Archiver | p50 and p99, ms | Sent late, p99 | Its cores | Its GB | Most behind, s | Stolen, s |
| --- | --- | --- | --- | --- | --- | --- |
| As it was, with eight encoders for all files | 7.9, 43 | 12.4 | 4.3 | 2.6 | 1.6 | 0.5 |
| Two for each file, kept memory and `glibc.malloc.hugetlb=1` | 6.7, **20.6** | 6.2 | 3.3 | 3.4 | 1.6 | 0.2 |
| The same with one for each file | 7.5, 29 | 8.4 | 3.5 | 4.1 | 2.4 | 0.3 |
| Two, and one heap in huge pages, while it was profiled | 10.0, 45 | 14.2 | 4.3 | 3.6 | 5.6 | 0.3 |
| That heap, on four chosen cores | 9.5, 41 | 12.7 | 3.0 | 3.7 | 6.1 | 2.8 |
| That heap, with `SCHED_IDLE` | 5.9, **17.0** | 5.3 | 2.8 | 3.4 | 7.1 | 0.2 |

**Threads do wait for a core, against our earlier guess.** In the second row the routers' threads waited 0.92 s in each second, which is 15% of the time that they ran. Without an archiver it had been about 1%.
The machine was not full, with 20 to 24 of 32 cores busy. We think that the kernel stops looking for an idle core when most are busy, and wakes a thread where the archiver runs. It counts a core that runs `SCHED_IDLE` as idle, which would explain the last row.
We did not trace the scheduler. The load tool's own lateness is about 30% of p99 in every row. Its threads have the usual priority and share the machine, which real gateways do not.

**Page faults are not what remains.** The second row's slow ticks had under 500 of them on average. **One heap is a loss,** as the profile shows its threads waiting for its lock.

With the archive on the nodes' disk, one quiet run with that heap refused 2.9 million requests, as the syncs' p99 rose to 98 ms. So the guide's advice to use another disk stands.

### What was kept

- **Each file gets two encoders.** An archiver that is behind writes three files at once, so it needs no clock to know when to use more.
- **Buffers of 4 MiB and more ask for huge pages, and are given back when freed.** The program's allocator does that only in the archiver, whose batches now gather their changes in a few such buffers.
  The trial's way would need the program to execute itself again, and took a third more memory at the peak, and twice as much below.
- **A reader copies a change's annotations,** where it had encoded them again. `feed --format binary` then took 0.29 to 0.30 s of user time for 2.3 million changes of mixed kinds, against 0.30 to 0.38.

`SCHED_IDLE` was left out again. A thread without privileges cannot leave it, so on a full machine a half-written file would hold up the archive, and in the end the payments.

To see what each costs, `archive --until-now` read 10 million changes three times in turn. That was a test build on a busy machine, so only the last three columns say much. The last row also has two more Parquet columns.

| Archiver | Wall time, s | User time, s | System time, s | Page faults | GB |
| --- | --- | --- | --- | --- | --- |
| As it was | 15.7, 12.5, 10.4 | 13.0, 11.2, 10.5 | 4.0 to 4.1 | 1.1 to 1.2 million | 2.0 to 2.1 |
| Two encoders | 12.4, 12.7, 13.9 | 11.2, 10.9, 10.8 | 4.2 to 4.6 | 1.2 million | 2.1 to 2.2 |
| Two, kept memory and `hugetlb=1` | 14.0, 15.0, 14.3 | 10.9, 12.3, 10.1 | 7.5 to 10.1 | 6,000 to 8,000 | 3.7 to 4.1 |
| **What was kept** | 13.6, 9.7, 8.0 | 11.0, 10.6, 9.9 | 2.9 to 3.4 | 0.3 million | 1.8 to 1.9 |

**A short run can lose.** For 2.3 million changes of mixed kinds it took 11 to 17 s on that machine, against 5 to 8. Clearing fresh huge pages took a fifth of its time, and the profile shows that it merged two runs, which the old one did not.
Probably its first second's batch was too small to be published as it was.

**What was kept misses the target.** [At the peak on a busy host](../runs/peak-of-release-0-5.md#in-turn-with-release-04), p99 was 24 to 30 ms with it, and 11.5 to 18 without. The old archiver did not run in turn.

### What is left

The profile is flat, with no function over 5%. Sorting takes about a tenth, and passes over a whole batch for its days, its extent and its slots about 6%.
Under 500,000 changes a second, runs are read back and merged. Filling in the rows one column at a time then takes a sixth of the time, as each pass covers 23 MB.
