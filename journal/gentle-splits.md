# Why did a split hurt payments?

**Question.** At 1.5 million a second on a shard, a split delayed requests by up to a second and refused millions. Which stage does that?

**Answer.** Not the change of epoch, but the recruits' work before it, on a machine that they share with the parent. Worst was their touching all of `id_memory` at once. They now take memory as they need it,
catch up at the parent's spare rate, and can no longer throttle it.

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
3. **Catching up had no pace** below 480 MiB/s. The parent now holds back a recruit's ranges, so that it gains a quarter of the rate at which a checkpoint would be copied. That quarter is reasoned, not tuned.
4. **The benchmark stalled itself.** It started the command by a fork of the process that makes the load. That gave a wait of 47 to 64 ms at that instant in all three runs with the fork. In the nine without it, no wait before the split was over 28 ms.
   Earlier figures of `bench` that span the start of a process include such a stall.

## What each change gains

    python3 journal/data/gentle-splits/stages.py target/release/clockwork --scenario split --shards 1 --accounts 4M --gateways 100 --rate 1.5M --seconds 6 --dir /dev/shm --history-share 0.05 \
      --set id_memory=2GiB --set retry_window_millis=8000 --set log_bytes=1GiB --set witness_bytes=400MiB --set reserve_disk=false --set feed_bytes=128MiB

These ran on the same 12 cores, without the fork and the throttle. [The raw lines](data/gentle-splits/half-peak.txt) have each second. Every check was clean.

| Memory | Catching up | p99 before, ms | p99 meanwhile, ms | Longest, ms | Refused or unknown |
| --- | --- | --- | --- | --- | --- |
| All at once | unpaced | 11, 9, 6 | 188, 36, 26 | 327, 89, 90 | 6,956, 0, 0 |
| As needed, three threads | unpaced | 5 | 27 | 77 | 0 |
| As needed, three threads | paced | 5, 15 | 15, 81 | 35, 148 | 0 |
| As needed, one thread | paced | 7, 7 | 19, 81 | 58, 123 | 0 |

The second run of the third row had 12 s of steal, and was as slow after the split. These runs are too few and too noisy to rank the last three rows. In all of them the worst second is the one in which the recruits load, when the 12 cores are nearly full.
