# Coming back under load

## The problem

A replica with an empty disk must copy 15 GB, load it, and replay what it missed, while a million commands a second
keep arriving. Copying fast delays the survivor's syncs, and so every answer. Copying slowly leaves one copy for
longer, and more log to replay. [checkpoint-snapshots.md](checkpoint-snapshots.md) tells how a checkpoint is taken.

**It is back within 60 s, but with both replicas on one disk, p99 during the copy misses 10 ms.** See
[the targets](#the-targets).

## The design (reasoned, not measured)

- The joiner pulls, so the source keeps next to no state and either can die at any point.
- It takes uncommitted entries too, because the next cut may include them.
- Parts are named by their contents, so resuming, changing source and repairing a damaged disk are one mechanism.
- The copy goes to disk and is then loaded by ordinary recovery, so there is one path. Loading during the copy was not
  built. It could save at most the loading stage: 12 s of 52.
- Convergence is forced: while the joiner does not gain, the lanes halve their frames.

## How we measured

On 32-core virtual machines (AMD EPYC) that ran nothing else, with both replicas and the load tool on one disk. There
were 100 gateways. Every answer for 2% of the accounts and the hottest was checked, every balance was audited, and all
that finished were clean. **Each row is one run.**

    clockwork bench --scenario wipe --shards 2 --accounts 20M --profile-bytes 750 --rate 1M \
        --gateways 100 --warm-seconds 15 --seconds 30 --history-share 0.02

## First try: quick, and far over 10 ms

Commit `f908ee7`, before TLS. Each node copied at up to 600 MiB/s on 4 streams, in parts of 2 MiB. The wipe came 5 to
12 s after the accounts were opened.

| Shards, state | Changed | Back in | Copy, load, catch up | Copied | p99 while copying | Admission |
| --- | --- | --- | --- | --- | --- | --- |
| 1, 15 GB | | Cut off by our limit of 170 s for the whole run | | | | |
| 2, 15 GB | | 35.3 s | 22.1, 7.2, 6.1 s | 729 MB/s | **62 ms** | 24 ms |
| 1, 3 GB | 1,500 MiB/s, 8 streams | 20.9 s | 0.9, 0.5, 19.5 s | 970 MB/s | 21 ms; 317,581 refused at the kill | 18 ms |
| 1, 3 GB | Parts of 512 KiB | 35.6 s | 0.1, 0.04, 35.4 s | 283 MB/s | Most requests missed | 415 ms, with refusals |

The two small runs say little about streams or parts. Their checkpoints held only 853 and 34 MB of the 3 GB, so the
rest came from a log that was full enough to push back. Four steps of a snapshot in a slot could not keep up with
opening accounts. **A checkpoint now takes 16 steps a slot while the log is over half full.** They do show a cost of
small parts: one message of log is a part's size, and catching up ran at 94 MB/s against 167.

## What the disk can take

A script synced 40 KiB once a millisecond while other processes read, and wrote new 2 MiB files, all with direct I/O.
Each row took 2.5 s. The last three columns are the syncs, in milliseconds.

| Asked, MB/s | Readers, and writers | Request | Read, written | p50 | p99 | Longest |
| --- | --- | --- | --- | --- | --- | --- |
| Nothing | | | | 0.3 | 0.5 | 1 |
| Reads, unpaced | 12 | 2 MiB | 2,545 | 38.2 | 56.7 | 57 |
| | 2 | 2 MiB | 2,894 | 9.9 | 15.6 | 16 |
| | 1 | 2 MiB | 2,656 | 1.0 | 1.5 | 5 |
| | 2 | 256 KiB | 2,005 | 0.8 | 1.2 | 4 |
| Reads, 800 | 1 | 2 MiB | 796 | 0.4 | 1.5 | 2 |
| Reads, 1,200 | 2 | 2 MiB | 1,194 | 0.8 | 1.5 | 5 |
| | 2 | 256 KiB | 1,193 | 0.5 | 1.0 | 2 |
| Both, 300 | 2 | 2 MiB | 300, 299 | 0.4 | 5.9 | 7 |
| Both, 450 | 2 | 2 MiB | 448, 447 | 1.0 | 7.4 | 16 |
| | 2 | 512 KiB, in files of that size | 449, 447 | 0.7 | 2.1 | 5 |
| | 2 | 256 KiB | 447, 447 | 0.8 | 2.4 | 5 |
| | 2 | 256 KiB, each synced | 448, 446 | 0.8 | 1.6 | 4 |
| Both, 600 | 2 | 2 MiB | 598, 589 | 2.1 | 8.6 | 15 |
| | 8 | 2 MiB | 601, 595 | 0.8 | 9.1 | 11 |
| | 2 | 256 KiB | 597, 596 | 0.9 | 2.0 | 5 |
| Both, 1,200 | 1 | 2 MiB | 1,188, 650 | 2.7 | 4.7 | 7 |
| | 2 | 2 MiB | 1,193, 630 | 5.2 | 13.5 | 16 |
| | 8 | 2 MiB | 1,195, 694 | 19.7 | 46.2 | 47 |
| Writes, unpaced, three times | 8 | 2 MiB | 520, 409, 442 | 24 to 29 | 41 to 64 | 64 |
| Both, 450, right after those | 2 | 2 MiB | 432, 287 | 11.0 | 41.2 | 75 |

A sync waits for the bytes that are in flight ahead of it, more than for the rate. And here the disk wrote only 400 to
700 MB/s when pressed; beyond that the queue was always full. So we chose, all at once and not measured apart:

- **A node moves one part at a time,** in requests of 256 KiB instead of 512. The four streams still overlap the
  network, encryption and hashing. Parts stay at 2 MiB.
- **Copies run at 480 MiB/s,** which a local cluster divides among its shards.

## Second try

Commit `e6ffdef`, with TLS, and with the changes above. Repeats of the first row, below, were much worse.

| Shards, state, rate | Back in | Copy, load, catch up | Copied | p99 while copying, until ready | Longest at the kill, at admission |
| --- | --- | --- | --- | --- | --- |
| 2, 15 GB, 1M/s | 52.2 s | 32.9, 11.8, 7.8 s | 499 MB/s | 6.9, 7.0 ms | 156, 24 ms |
| 1, 10 GB, 500k/s | 39.1 s | 21.9, 12.5, 4.7 s | 502 MB/s | 6.4, 6.3 ms | 107, 19 ms |

The slower copy cost 17 s. The first run's host was short of processors at times (64 s of waiting, over all
cores). Its p99 over the whole measured time, kill included, was 10.6 ms. In its first 9 s after opening, which count
in no figure, the typical 100 ms had a p99 of 10 to 26 ms and the worst 124 ms. We do not know whether that was the
host or the checkpoint of the new accounts.

### A disk of 20 GiB

One shard of 13.3 million accounts at 500,000/s, with 2,560 MiB for IDs, wiped after 130 s and run for about three
minutes in all. The benchmark sets `log_bytes` itself, so we gave it what `disk_budget = 20 GiB` derives. Folders
were measured about once a second.

| Profile, `account_memory` | Log | Back in | Peak of the two folders | Refused |
| --- | --- | --- | --- | --- |
| 750 B, 11 GiB (requests of 512 KiB, 450 MiB/s) | 1,280 MiB | 44.4 s | 12.9, 12.7 GiB | **358,369** |
| 686 B (750 in all), 10 GiB | 1,706 MiB | 39.1 s | 12.5, 12.2 GiB | 0 |

In the first the joiner needed 1.07 GB of log kept, and a log pushes back from 70% full. **The log must hold a
checkpoint interval and a whole rejoin within that 70%.** The budget reserves for the worst case, so a third of the disk
lay unused while requests were refused. That is not fixed; an operator can set `log_bytes`.

### Writing over old parts

Steady load of 1M/s on two shards, 4 million accounts, two checkpoints a second among the nodes, 12 s a run.

| | p99, ms | p99.9, ms |
| --- | --- | --- |
| Files reused | 7.05, 7.37 | 9.0, 9.3 |
| Files removed | 7.57, 7.57 | 10.4, 10.8 |

The gain is small and two runs are few, but it agrees with [log-format.md](log-format.md), so reuse stays. `d956af2`
put it in place of the removal that `8ccf5ab` had.

## Repeats: the 6.9 ms did not hold

Three more runs of the command above, on `1ed3295`. "Host" is how long the cores waited for the host's, in all.

| Back in | Copy, load, catch up | p99 while copying | Longest at the kill, at admission | Longest sync, under | Host |
| --- | --- | --- | --- | --- | --- |
| 57.3 s | 36.6, 12.8, 8.4 s | **24.1 ms** | 99, 25 ms | 66 ms | 10.6 s |
| 54.0 s | 35.6, 11.7, 7.4 s | **45.1 ms** | 173, 18 ms | 131 ms | 3.2 s |
| 54.5 s | 37.0, 10.9, 6.7 s | **17.3 ms** | 332, 16 ms | 262 ms | 1.3 s |

They copied at about 450 MB/s, short of their pace of 503. The last refused 103,355 requests, from a bug in the door's
room that is since fixed ([bugs.md](../bugs/early-bugs.md)).

Three pauses of 200 ms, on the same commit and now with profiles, copied nothing. Each p99 is of the whole 15 s, which
hold the pause and 4 to 6 checkpoints.

| Back in | Longest at the pause | p99 | Sync p99, under |
| --- | --- | --- | --- |
| 114 ms | 78 ms | **38.3 ms** | 8.2 ms |
| 122 ms | 81 ms | **42.2 ms** | 16.4 ms |
| 101 ms | 75 ms | 6.1 ms | 1.0 ms |

### Is it the disk?

Six runs on `e956a65`, on one machine, whose cores waited 0.5 to 4.8 s a run for the host's. Half the rate is
`--set copy_bytes_per_s=120MiB`, which is for each node; the default here is 240. Memory is `--dir /dev/shm`, which is
not durable and serves only to take the disk away.

| Wipe | Back in | Copy, load, catch up | Copied | p99 while copying, until ready | Longest at the kill, at admission | Sync p99, longest, under | Refused |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 15 GB, half the rate | **88.5 s** | 65.9, 11.5, 11.6 s | 250 MB/s | 5.2 ms, **missed** | **488**, 25 ms | 2.0, 262 ms | **1,021,074** |
| The same | **88.3 s** | 65.7, 11.3, 11.5 s | 251 MB/s | 5.4, **78** ms | **361**, 26 ms | 4.1, 262 ms | **396,476** |
| 5 million accounts | 14.7 s | 9.2, 3.8, 1.9 s | 495 MB/s | 8.1, 7.2 ms | **453**, 20 ms | 8.2, 131 ms | 0 |
| The same, in memory | 13.2 s | 9.1, 2.9, 1.4 s | 497 MB/s | 4.5, 4.8 ms | 70, 15 ms | 0.1, 4.1 ms | 0 |

Over the whole measured time, kill included, their p99 was 994, 171, 168 and 4.9 ms.

The other two had no fault: `--scenario steady --warm-seconds 45`, at 15 GB, with 8 checkpoints each. Their p99 was
5.4 and 5.3 ms, the longest wait 11.1 and 9.9 ms, and the longest sync under 8.2 ms.

What this shows:

- **The copy's tail follows the disk.** At the full rate, 9 s of copying gave 8.1 ms on disk and 4.5 ms in memory, one
  run each. At half the rate, with the disk writing 320 to 340 MB/s in all, 66 s of copying cost no more than
  checkpoints do. The full rate asks for about 580 MB/s.
- **A slower copy is no cure.** It misses the 60 s, and it refused requests. The joiner fetched 1.7 GB of log a shard,
  and a log of 2 GiB pushes back from 1.5 GB. That fits the refusals, but we did not look at when they came.
- **The long waits at the kill follow the disk too:** 453 ms against 70. The benchmark deletes the victim's folders
  straight after the kill, on the survivor's file system, which is mounted with `discard`. We suspect that deletion,
  but have not run without it.

What it does not show:

- That the disk was still digesting the opening of the accounts, which writes nearly 70 GB. The machine's own writes
  were down to 130 to 160 MB/s before the kill, but we cannot see the host's. No run copied 15 GB at the full rate
  after a long rest, or on this machine at all, and machines may differ.
- A fixed ceiling. While accounts opened, this disk took 460 to 1,440 MB/s over each 10 s, for a minute.
- That a disk for each replica would meet the target. The copy would then add only reads to the survivor's, and paced reads
  left syncs at 1.5 ms, but that is an inference.

## Thirty minutes

Commit `20fd3d6`: one shard, 2 million accounts of 750 B, 200,000/s, 1,200 MiB for IDs and a log of 512 MiB. The machine
was busy (a load average of 40 to 140), so the waits mean nothing. By thirds, memory was 6.75, 6.75 and 6.75 GB, and disk
5.81, 5.79 and 5.82 GB, through 526 checkpoints. The check and the audit were clean. Of 360 million requests, **641,004
were refused** (0.2%). We have not established why; syncs of up to 0.5 s were seen.

## Wrong guesses

- We expected the time to be the hard target. It was met at once; the tail was missed sixfold.
- We took pacing and small requests to be enough. A pace above what the disk sustains limits nothing, and many threads
  with small requests make one long queue.
- `checkpoint_bytes_per_s` looked like what set a checkpoint's speed. The steps in a slot did.
- We called the tail met on one run. The next three missed it.

## The targets

At 20 million accounts of 750 B, 1M/s, two shards and the default settings, unless the row says otherwise.

| Target | | Measured |
| --- | --- | --- |
| A wiped replica serves within 60 s | Met | 52.2, 57.3, 54.0, 54.5 s. One shard of 15 GB has no figure. |
| p99 within 10 ms during a copy | **Missed** in three runs of four | 6.9, 24.1, 45.1, 17.3 ms. Half the rate gives 5.2 and 5.4 ms, but takes 88 s and refuses requests. |
| p99 within 10 ms during checkpoints | Met in steady load, after 45 s of warming | 5.4, 5.3 ms; 7.1, 7.4 ms under constant checkpoints of 4 million accounts. **Missed** in two of three runs with a pause (38.3, 42.2, 6.1 ms), and in the 9 s after one opening. |
| Back within 1 s of a pause | Met | 114, 122, 101 ms. Without profiles 100 ms, and 93 ms on one shard. |
| Admission stalls at most 50 ms | Met | 24, 25, 18, 16 ms; 25, 26 ms at half the rate |
| No wait over 150 ms at a kill (set for the peak, without a wipe) | **Missed** in five wipes of six | 156, 99, 173, 332 ms; 488, 361 ms at half the rate. With 5 million accounts 453 ms, and 70 ms in memory. |
| Replay at 5 million commands/s a shard | Met, in one run without profiles | 6.68 million/s over 34.9 million commands, on `269cf86`, with requests of 512 KiB |
| A shard of 10 GB runs and rejoins on 20 GiB | Met, in one run of three minutes | 12.5 GiB at most. A run with a smaller log refused 358,369 requests. |
| Memory and disk flat for 30 minutes | Met, at 2 million accounts and 200,000/s | 6.75 GB of memory and 5.79 to 5.82 GB of disk in every third; 0.2% refused |

## What to try next

1. A disk for each replica, as in a real cluster. It would tell our cost from that of sharing one.
2. Move the wiped folder aside and delete it after the run, and compare with `--scenario restart`, to test the discard.
3. The full rate after two minutes of warming, to test the digesting.
4. Load during the copy. The 12 s saved might let the copy run at about 360 MB/s and still be back within 60 s. No rate
   between 250 and 450 MB/s has been measured at this size.
5. Pace the copy by the time that syncs take, and let the log use the spare disk while a joiner needs it.
