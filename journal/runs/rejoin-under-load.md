# A blank replica set rejoins while the load goes on

The requirements ask for a rejoin under load, and this design had never shown one. In the only earlier run the load ended before the replicas were back.
A rejoin that does not end before its witness fills would be a bug.

## Method

    clockwork bench --scenario wipe --accounts 20M --profile-bytes 750 --rate 1M --history-share 0.01 --seconds 270

Release 0.3 (33a85660) and 54305471 ran in turn on one otherwise idle virtual machine with 32 cores and 128 GiB. It had two shards of two replicas, a spare, three voters and
2,000 gateways. One replica set was killed and wiped after 90 s. The nodes took 48 GB of memory and 63 GB of disk, so the 60 GB of the requirements would not fit twice into that machine.

## Results, in the order of the runs

| Build | Back after, s | Copying, loading, catching up, s | p50 and p99, ms | Refused of 270 million | Time that the host took, core-seconds |
| --- | --- | --- | --- | --- | --- |
| 0.3 | 73.7 | 44.2, 16.6, 13.0 | 5.3, 19 | 0 | 78 |
| 54305471 | 94.0 | 51.2, 20.4, 22.3 | 6.8, 74 | 0 | 377 |
| 0.3 | 68.2 | 40.8, 15.5, 11.8 | 5.2, 30 | 0 | 20 |
| 54305471 | 73.5 | 42.0, 17.9, 13.5 | 5.6, 32 | 8,876 | 21 |
| 0.3 | 74.7 | 43.6, 17.5, 13.5 | 5.3, 28 | 96,783 | 43 |
| 54305471 | 79.1 | 45.2, 16.8, 16.9 | 5.8, 55 | 200,649 | 89 |

Every run copied 17.5 GB and ended its rejoin under the full load, with no eviction and no unknown answer. The rejoined replicas alone then gave all 20 million balances correctly.

Three runs refused requests, and we did not trace why. Their longest syncs took 213, 393 and 459 ms, against 115, 147 and 246 ms in the others, so the disk is the suspect.
The fixed build was slower to return in each pair. Where the host took the same time from both, the difference was 5 s.
