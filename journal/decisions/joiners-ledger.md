# What limits a large rejoin, once the joiner has a disk of its own?

**Answer.** The copy is limited by its pace, and catching up by the joiner's ledger, which stood idle between its loans. The ledger now takes longer runs and is lent again at once, which shortened catching up by 15 to 31% at a small size on a busy machine.
The pace stays as it is. **The target, 17.5 GB in 30 s under a million requests a second, is missed:** on a disturbed host it took 52 to 79 s.
**Date:** 2027-01-10. **Status:** stands. It follows [a trace](../runs/rejoin-and-overload-traced.md) in which three changes together had reached 31.8 s on a quiet host.

## The three trial changes

| Change | Verdict |
| --- | --- |
| The old folder is renamed, and not deleted | It only concerns the benchmark, and the next row makes it needless. |
| The joiner's folder is in memory | It stands for the disk of its own that the target allows, and flatters that. It needs no code: `--set nodes.r1s0.data_dir=/dev/shm/r1s0`, and likewise for `r1s1`. |
| A copy takes at most 20 s, and not 60 | Not taken. That least rate holds however late payments are, and a set of 60 GB would then ask 3 GB/s of a link that may carry 1.2. It was not timed by itself. |

## The full size

One cluster had its second replica set wiped three times in a row, with that set's folders in memory. It was a release build of ffc15ef6 with [one fix](../bugs/copier-keeps-changing-its-source.md) and [probes and switches](../data/joiners-ledger/probes.patch), on a 32-core virtual machine that ran nothing else.
`python3 x.py` in the patched tree repeats it. Nothing was refused, and the check was clean. [The results](../data/joiners-ledger/runs.txt) have the traces.

| Variant | Copied, GB | Copying, s | Log, GB | Catching up, s | Back in, s | p99 while copying, ms | Stolen, core-seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| As before | 15.3 | 40.4 | 3.8 | 36.6 | 78.9 | 48 | 590 |
| Both changes, 12 calls in flight, twice the tail and four times the log's pace | 17.2 | 53.6 | 3.7 | 10.4 | 65.3 | 32 | 282 |
| As before | 18.8 | 36.3 | 2.8 | 13.6 | 51.8 | 25 | 52 |

The host took very different times from the three, so they are no fair comparison. Five more variants were planned, and the time ran out. The traces still show what waited for what:

- **The copy went at the rate that its sources allowed,** 250 to 620 MiB/s together, and often at their least. The loader was busy for under a third of its time. So a disk of its own does not bring 30 s while the source's commits are late, whether the copy or the host makes them so.
- **The joiner waited for its ledger, and hardly for its source,** but for the first third of the first rejoin. Yet in that rejoin the two ledgers' threads were busy for only 0.5 to 0.8 of a core together. With the changes they took 1.0 to 1.6, but they also took 1.4 without them once the host was quieter.

We had guessed that the log's pace held the first half of catching up back. That pace is 480 MiB/s for each shard, and no shard came near it. So more calls and a higher pace were not taken.

## The rule

A joiner's core thread puts 2 MiB of fetched entries into its log at a time, which by our estimate outlasts a run of 96 KiB several times. So a joiner's runs have up to 768 KiB, as nobody waits for its results. A loan still ends after about 2 ms.
A joiner with a backlog also lends its ledger again as soon as that is back, as a calm member does.

## What each change gains

The machine was shared, with a load of about 110 on 32 cores, and runs in turn followed only that load. So four clusters ran side by side, one for each variant, in a development build with [switches](../data/joiners-ledger/switches.patch) and folders in memory. Nothing was refused, and every check was clean.

    clockwork bench --scenario wipe --shards 1 --accounts 4M --rate 75k --gateways 20 --warm-seconds 25 --seconds 3 --history-share 0.002 \
        --set log_bytes=1536MiB --set witness_bytes=256MiB --set feed_bytes=128MiB --set id_memory=256MiB --set account_memory=768MiB

| Variant | Catching up with 300 to 360 MB of log in three rounds, s |
| --- | --- |
| As before | 6.5, 8.9, 15.9 |
| Longer runs | 6.3, 8.7, 12.9 |
| Lent again at once | 6.0, 6.5, 12.1 |
| **Both** | 5.4, 7.6, 10.9 |

Both together were quicker than before in each round. What the longer runs add is within the noise. The time to load varied from 1.7 to 20 s whatever the variant, so the whole rejoin shows no gain here.

## The backlog after a kill

The same build traced six kills at 3 million a second. We had guessed that a new witness lags because its log must first stamp blank sectors. Three of the runs had it stamp 16 MiB while it rested.

| The witness's log | Slowest request, ms |
| --- | --- |
| As it is | 78, 61, 61 |
| Stamped ahead | 58, 68, 50 |

That is within the noise, and up to 15 or 17 entries waited for their commit either way, so it was not taken. In three of the four traces the spare's core thread ended no iteration for 2 to 6 ms, once or twice, just as the backlog grew.
Syncs on the shared disk also rose from under 1 ms to as much as 9. We did not find out whether that thread lacked a core or touched new memory. **The target of 30 ms is still missed.**

## What is left

The pace falls by a fifth in every late slot, so one stall of 10 ms takes it to its least. A rule that tells the copy's own harm from the host's would gain the most. Fetching the log during the copy would hide some of the rest.
