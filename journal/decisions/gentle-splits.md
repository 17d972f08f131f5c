# Why did a split hurt payments?

**Question.** At 1.5 million a second on a shard, a split delayed requests by up to a second and refused millions. Which stage does that?

**Answer.** Not the change of epoch, but the recruits' work before it, on a machine that they share with the parent. They touched all of `id_memory` at once, and they double what a shared disk must write. They now take memory as they need it,
and can no longer throttle the parent. Pacing their catching up made things worse. **The targets of 50 ms and of 10 ms at p99 are still missed** on one machine.

2027-01-08. This stands. It replaces the 10 s of patience in [live-splits.md](live-splits.md).

## One split, stage by stage

This is one run before any change, at 1.5 million a second with 500 gateways, on 12 cores of a shared and very busy machine. The waits are the longest of each 100 ms, matched to the logs to about 0.1 s.

| Stage | Took | Longest waits, ms | Idle cores |
| --- | --- | --- | --- |
| Before | | 9 to 46 | 3.4 to 5.4 |
| The command starts | | 64 | 2.6 |
| Copying 200 MB | 1.2 s | 20 to 56 | 1.7 to 2.4 |
| Loading it, and touching 1 GiB | 0.9 s | 49 to 130 | 0.7 to 1.2 |
| Catching up | 2.8 s | 19 to 61 | 2.1 to 2.8 |
| From the seal until all four serve | 10 ms | 62 | |
| Removing foreign rows, and the checkpoints after it | 2 s | 15 to 53 | 2.2 to 3.3 |

## The causes

1. **The first touch of memory.** Each recruit touched its whole budget on up to five threads, as a node does before it serves. That protects the recruit's own answers later, at the price of everybody else's on that machine now.
   A recruit or a restarted node that shares its host now takes memory as it grows, on one thread. A process with a machine to itself is unchanged.
2. **A recruit could throttle its parent,** by asking or by pinning its log. A joiner may do that until requests have waited 500 ms, because a copy is missing meanwhile. None is missing in a split. So the parent now ignores the request, and lets the recruit go
   before the log would slow anybody. The price is that a recruit that is slower than the load never finishes. We found this by reading, and did not see it in these short runs. The scripts `rule-23-slow-recruit-slows-nobody` and `rule-23-recruit-outlasts-the-log` each fail without their half.
3. **Catching up had no pace** below 480 MiB/s. We had the parent hold back a recruit's ranges, so that it gained a quarter of the rate at which a checkpoint would be copied. That was a wrong guess, as the runs at the peak show.
4. **The benchmark stalled itself.** It started the command by a fork of the process that makes the load. That gave a wait of 47 to 64 ms at that instant in all three runs with the fork. In the nine without it, no wait before the split was over 28 ms.
   Earlier figures of `bench` that span the start of a process include such a stall.

## What each change gains

    python3 journal/data/gentle-splits/stages.py target/release/clockwork --scenario split --shards 1 --accounts 4M --gateways 100 --rate 1.5M --seconds 6 --dir /dev/shm --history-share 0.05 \
      --set id_memory=2GiB --set retry_window_millis=8000 --set log_bytes=1GiB --set witness_bytes=400MiB --set reserve_disk=false --set feed_bytes=128MiB

These ran on the same 12 cores, without the fork and the throttle. [The raw lines](../data/gentle-splits/half-peak.txt) have each second. Every check was clean.

| Memory | Catching up | p99 before, ms | p99 meanwhile, ms | Longest, ms | Refused or unknown |
| --- | --- | --- | --- | --- | --- |
| All at once | unpaced | 11, 9, 6 | 188, 36, 26 | 327, 89, 90 | 6,956, 0, 0 |
| As needed, three threads | unpaced | 5 | 27 | 77 | 0 |
| As needed, three threads | paced | 5, 15 | 15, 81 | 35, 148 | 0 |
| As needed, one thread | paced | 7, 7 | 19, 81 | 58, 123 | 0 |

The second run of the third row had 12 s of steal, and was as slow after the split. These runs are too few and too noisy to rank the last three rows. In all of them the worst second is the one in which the recruits load, when the 12 cores are nearly full.

## At the peak

    python3 journal/data/gentle-splits/stages.py target/release/clockwork --scenario split --accounts 10M --rate 3M --seconds 15 --history-share 0.01

Two shards became four on a quiet virtual machine of 32 cores, with the load and all eight replicas on it. Each row is one run, and every check that ran was clean. [The raw lines](../data/gentle-splits/peak.txt) have each second.

| Files | Memory | Catching up | Took, s | p99 before, ms | p99 meanwhile, ms | Longest, ms | Refused or unknown | Longest sync, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| One disk | all at once | unpaced | 27 | 19 | 390 | 552 | 516,700, and one eviction | 590 |
| One disk | **as needed** | **unpaced** | 19 | 10 | 84 | 145 | 0 | 393 |
| One disk | as needed | paced | 65 | 14 | missed | 711 | 3,185,316 | 721 |
| One disk | as needed | paced | stopped 110 s into the run | | | | | |
| In memory | as needed | paced | 6 | 10 | 23 | 57 | 0 | 6 |

The first row's first refusals came while the recruits touched their memory. The others came while they caught up, and we put them down to the disk: its syncs took 27 to 33 ms at p99, and with the files in memory the same split took 6 s.
While recruits follow, the disk takes every command four times instead of twice, however slowly they gain. Pacing only makes that last longer. So we took it out, and [keep it as a patch](../data/gentle-splits/paced-catch-up.patch).

## What is left

- No run had the spares on machines of their own, where the parent only reads and sends.
- These splits began 7 s into the load. With a full retry window, a recruit loads most of `id_memory` anyway, on two threads and with no pace.
- We did not record which outcome the refusals had, or what one warmer costs a large replica that restarts on a shared machine.
