# Does release 0.5 hold the peak for ten minutes?

**Answer.** Not in these runs. On a busy host, 8 of 60 spans of 10 s kept p99 under 10 ms in one run, and none in another, from which the host took 1,450 s.
In turn with 0.4 it had the lower p50 and p99 in every round. **The targets for p99, p50 and cores were all missed.** Measured on 2027-01-10.
Later, [a third run](#ten-minutes-a-third-time) held 42 spans, and [short ones](#in-turn-with-the-build-before) showed that the release is no slower than the build before it.

But for the last two sections, all runs were of a7da0eae, on one virtual AMD EPYC with 32 cores, in the order of [final.sh](../data/checkpoint-pace/final.sh). The settings were the defaults, and the seeds fresh. No check found a wrong answer.

## Ten minutes with 80 million accounts

Each run checked 87 million answers and every final balance. The floor ran for 8 s just before each.

| | p50 in ms | p99 | p99.9 | Spans under 10 ms | Worst span | Servers' cores | Refused | Stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The floor | 4.0 | 6.5 | 8.5 | | | 5.2 | | 0.2 s |
| **The first run** | 10.2 | 38.0 | 137 | 0 | 176 | 11.0 | 171,012 | 1,450 s |
| The floor | 4.4 | 7.0 | 8.1 | | | 5.4 | | 0.1 s |
| **The second run** | 6.5 | 16.8 | 29.6 | 8, and two at 10.0 | 33.8 | 11.1 | 0 | 60 s |
| [770b7652, earlier, on a quiet host](where-the-time-goes-on-one-machine.md#ten-minutes-again-after-sync) | 5.1 | 8.5 | 11.3 | 58 | 13.2 | 9.4 | 0 | 5.7 s |

These are the p99 of each span. An `s` marks 0.5 s of stolen time, a `c` a checkpoint that ended in the span or within 8 s, and an `e` a new epoch. In the first run every span had an `s`.

    40.9 32.2 39.6 42.5 29.5 38.8 176.2 153.1 57.9 43.5c 85.5c 23.7 17.2 22.9c 17.4c 17.0 19.5 24.4 21.2 25.6
    28.6 28.8c 28.6c 32.1 49.8 31.3 28.6 32.1 23.7 21.8c 23.6c 21.2 19.5 17.7 25.7 21.4c 27.8c 33.8 21.5 21.9
    26.1 19.9 19.3 21.5c 22.3 15.8 14.8 18.4 15.5 16.7c 23.7c 18.5 11.5 11.3 13.3 16.8 18.4 25.2c 24.0c 23.9

    12.1s 18.9s 11.6s 13.1s 17.8s 15.5sc 33.8sc 18.4s 33.0s 14.7se 12.0s 15.4s 11.5c 12.5c 13.0 10.4 10.5 11.2s 12.5s 12.0sc
    12.6sc 13.3sc 9.9 9.9 11.9e 11.9 13.4s 13.6sc 13.0sc 9.5 9.9 10.7 10.4 11.9 14.8sc 11.6sc 10.0 12.5 11.3e 12.5s
    10.9 13.8c 11.8sc 9.8 12.1 9.1 10.0 12.3 12.5 12.2c 12.0c 19.7s 9.4 9.4 12.1 11.4s 11.4c 12.3c 11.1 10.7

The second run's worst ticks were at 63 to 84 s, after the first checkpoint, and had little stolen time. That is [the spell which a slower pace does not remove](../decisions/checkpoint-pace.md#what-a-checkpoint-does).
The first checkpoint raised the writes by 370 MB/s over 10 s, and the later ones by at most 130. So their pages still rest on the log at the slower pace.

The second run changed an epoch at 97, 245 and 391 s, without any fault. The benchmark counted no eviction. We kept no logs, and do not know why.

**No quiet host has run this release for ten minutes,** and 770b7652 did not run beside it. So these runs show neither that the slower pace gains the last two spans, nor that the host accounts for all of the difference.
The host was slow even while it stole little: 0.4 took 11.6 to 11.8 cores on it, where it had taken 10.7 to 11.0.

## In turn with release 0.4

These had 20 million accounts for 10 s, and checked the answers of 3% of them. Each cell has p50 and p99 in ms, the servers' cores, and the seconds stolen. Nothing was refused.

| | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| The floor | 4.3, 7.6; 5.4; 0.1 | 4.7, 94; 5.5; 0.4 | 4.4, 6.8; 5.5; 0.1 |
| 0.4 | 9.9, 19.4; 11.6; 2.0 | 13.9, 30.0; 11.6; 20 | 9.8, 20.5; 11.8; 1.7 |
| **0.5** | 6.1, 11.5; 10.6; 1.1 | 8.2, 17.8; 11.2; 10 | 7.6, 16.3; 11.3; 7.8, with one eviction |
| 0.5 with one shard | 5.7, 11.0; 8.6; 0.5 | 5.7, 10.6; 8.5; 0.5 | 5.9, 11.9; 8.8; 0.8 |
| 0.5 with an archiver that writes to memory | 9.6, 26.5; 11.1; 3.3 | 9.8, 30.3; 11.0; 3.7 | 8.7, 23.9; 11.0; 1.6 |

One shard was the best in every round here, and lost the least time to the host. It keeps fewer cores busy and makes half as many syncs. If hosts are usually this busy, it may be the better default.

The archiver took 4.1 to 4.2 cores and under 2 GB, and was at most 2.1 s behind. Beside it the load tool sent 7 to 8.5 ms late at p99, against 1.6 to 3.4 without it, so the machine was short of cores.

## In turn with the build before

To tell the host from the code, bcd526af took turns with ffc15ef6, which precedes the slower pace, on another host. The runs and the cells are as in the last table. None had a refusal, an eviction or a wrong answer.

| | Round 1 | Round 2 | Round 3 | Round 4 |
| --- | --- | --- | --- | --- |
| ffc15ef6 | 5.3, 9.1; 9.9; 0.1 | 5.7, 12.1; 10.4; 0.6 | 5.3, 9.1; 9.6; 0.1 | 5.5, 9.9; 10.1; 0.2 |
| **bcd526af** | 5.5, 9.7; 9.4; 0.2 | 5.3, 9.0; 9.1; 0.1 | 5.4, 9.0; 9.3; 0.2 | 5.9, 10.2; 10.1; 1.5 |

**The release is not slower.** Its latency is the same within the noise, and its median is 9.4 cores against 10.0. So the 11 cores above were the host's.

## Ten minutes a third time

This was bcd526af with 80 million accounts, on a fresh machine whose host was busy for the first 210 s. Nothing was refused, and 87 million answers were checked.

| | p50 in ms | p99 | p99.9 | Spans under 10 ms | Worst span | Servers' cores | Stolen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The floor | 4.1 | 6.6 | 7.4 | | | 5.3 | 1.2 s |
| **The third run** | 5.6 | 19.0 | 28.8 | 42, and one at 10.0 | 33.2 | 9.6 | 130 s |

    18.0s 15.3s 9.8s 11.1 14.6 33.2c 33.2c 9.0 10.6s 11.7s 16.3s 18.9s 19.7s 22.2sc 12.1sc 10.6s 10.2s 9.6s 9.6s 9.7sc
    10.8sc 9.0 8.9 8.9 9.0 8.7 10.0c 8.6c 8.4 8.4 9.0 8.5 8.8 10.2c 9.3c 8.3c 8.2 8.4 8.2 8.3
    8.7 8.8c 8.2c 8.1 8.2 8.2 8.3 8.4 9.0c 8.4c 8.5c 8.4 8.4 8.5 8.5 8.5c 8.7c 8.1c 8.1 8.1

Twelve of the 17 misses had stolen time. **Four others came in a row around the first checkpoint,** so a quiet host would probably not have held all 60 either. After the host fell quiet, 37 of 39 spans held, and the other two had a checkpoint.

No epoch changed in the ten minutes. One did before them, 34 s after the cluster started: a replica had "no frames from" the other, which was back 0.16 s later. We do not know what held that one up.
