# Coming back under load

## The problem

A replica with an empty disk must copy 15 GB, load it, and replay what it missed, while a million commands a second
keep arriving. Copying fast delays the survivor's syncs, and so every answer. Copying slowly leaves one copy for
longer, and more log to replay. [checkpoint-snapshots.md](checkpoint-snapshots.md) tells how a checkpoint is taken.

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

A sync waits for the bytes that are in flight ahead of it, more than for the rate. And this disk writes only 400 to
700 MB/s for long; beyond that the queue is always full. So we chose, all at once and not measured apart:

- **A node moves one part at a time,** in requests of 256 KiB instead of 512. The four streams still overlap the
  network, encryption and hashing. Parts stay at 2 MiB.
- **Copies run at 480 MiB/s,** which a local cluster divides among its shards.

## Results

Commit `e6ffdef`, with TLS, and with the changes above.

| Shards, state, rate | Back in | Copy, load, catch up | Copied | p99 while copying, until ready | Longest at the kill, at admission |
| --- | --- | --- | --- | --- | --- |
| 2, 15 GB, 1M/s | 52.2 s | 32.9, 11.8, 7.8 s | 499 MB/s | 6.9, 7.0 ms | 156, 24 ms |
| 1, 10 GB, 500k/s | 39.1 s | 21.9, 12.5, 4.7 s | 502 MB/s | 6.4, 6.3 ms | 107, 19 ms |

We gave 17 s for a ninth of the wait. The first run's host was short of processors at times (64 s of waiting, over all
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

The gain is small and two runs are few, but it agrees with [log-format.md](log-format.md), so reuse stays.

## Wrong guesses

- We expected the time to be the hard target. It was met at once; the tail was missed sixfold.
- We took pacing and small requests to be enough. A pace above what the disk sustains limits nothing, and many threads
  with small requests make one long queue.
- `checkpoint_bytes_per_s` looked like what set a checkpoint's speed. The steps in a slot did.

## The targets

| Target | | Measured | Commit |
| --- | --- | --- | --- |
| A wiped replica serves within 60 s | Met, on two shards | 52.2 s. One shard of 15 GB has no figure. | As under Results |
| Back within 1 s of a pause | Met, without profiles | 100 ms after a pause of 200 ms, with 20 million accounts and nothing copied; 93 ms on one shard at the first try | The same |
| p99 within 10 ms during checkpoints and copies | Met, but for the 9 s after opening | 6.9 ms during the copy; 7.1 and 7.4 ms under constant checkpoints of 4 million accounts | The same |
| Admission stalls at most 50 ms | Met | 24 ms | The same |
| Replay at 5 million commands/s a shard | Met | 6.68 million/s: 34.9 million commands, 20 million accounts without profiles | `269cf86`, with requests of 512 KiB |
| A shard of 10 GB runs and rejoins on 20 GiB | Met, over three minutes | 12.5 GiB at most | As under Results |
