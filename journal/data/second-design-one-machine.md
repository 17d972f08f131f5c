# The second design on one machine: every run

At the peak on one machine we could not tell the [second design](../decisions/independent-shards.md) from release 0.1 (`a2ba552`): over five
alternating runs each, the median p99 was 25.3 ms against 25.7 ms, on 10.9 cores each. Runs of one build differ by more than a factor of
two, so this shows no large loss and cannot exclude a small one, and neither build held p99 within 10 ms. On a quieter host with fewer
accounts the second design was about 0.6 ms slower at the median; we tried four changes to win that back, and kept none.

The machines were virtual, with 32 AMD EPYC cores, 135 GB of memory and one disk, on hosts shared with other tenants. Each series had a
fresh one, which ran nothing else. Both builds are release builds, with two replicas of two shards, routers inside the nodes, and the load
tool on the same machine. Every answer was checked in series 1 to 3, and every check was clean. Times are in milliseconds, "cores" are
those of all nodes together, and "sync" is the time that the log's disk took to sync.

## The peak

    clockwork bench --accounts 80M --gateways 2000 --rate 3M --seconds 12

The runs are in the order in which they were made. Each checked about 54 million answers. Twelve seconds are too few for the memory of
request IDs to fill, and no checkpoint finished in series 1 (we did not keep that figure in series 3).

| Series | Build | p50 | p99 | p99.9 | Longest | Cores | Sync p50 | Sync p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.1 | 10.75 | 35.65 | 56.36 | 99.65 | 11.20 | 0.90 | 3.58 |
| 1 | Second design | 14.94 | 32.11 | 41.16 | 55.44 | 10.86 | 1.54 | 5.63 |
| 1 | 0.1 | 11.53 | 25.69 | 33.16 | 46.67 | 10.81 | 1.15 | 5.12 |
| 1 | Second design | 9.63 | 20.58 | 25.56 | 34.39 | 11.29 | 0.83 | 3.33 |
| 1 | 0.1 | 10.03 | 25.30 | 33.55 | 44.85 | 11.44 | 0.83 | 3.07 |
| 1 | Second design | 9.24 | 34.87 | 52.17 | 67.72 | 11.27 | 0.77 | 2.82 |
| 3 | 0.1 | 7.70 | 15.86 | 20.45 | 34.47 | 10.89 | 0.77 | 2.56 |
| 3 | Second design | 7.80 | 20.05 | 25.95 | 31.77 | 10.60 | 0.70 | 5.12 |
| 3 | 0.1 | 17.04 | missed | missed | missed | 9.73 | 0.77 | 28.67 |
| 3 | Second design | 9.24 | 25.30 | 36.18 | 47.63 | 10.93 | 0.83 | 3.84 |
| Median | 0.1 | 10.75 | 25.69 | | | 10.89 | | |
| Median | Second design | 9.24 | 25.30 | | | 10.93 | | |

In the last run of 0.1 a sync took up to 164 ms, 1,382,310 requests were refused, and 2.87 million a second were decided. That says more
about the disk than about the design. Without that run, 0.1's medians are 10.39 ms, 25.50 ms and 11.05 cores. All other runs decided
3 million a second and refused none. Series 3 used a slightly later build of the second design, with the switches of the trials below left off.

## Earlier runs with 10 million accounts

These were three alternating runs each at 3 million a second, with an earlier build of the second design.

| Build | p50 | p99 | Cores | p50 at 10,000 a second | p99 at 10,000 a second |
| --- | --- | --- | --- | --- | --- |
| 0.1 | 6.39, 6.32, 6.78 | 11.47, 11.01, 12.52 | 10.7 | 1.97 | 2.98 |
| Second design | 7.01, 7.60, 7.05 | 12.32, 13.11, 11.80 | 10.6 | 2.10 | 3.36 |

## Four attempts to win back that difference

From reading the code, the second design can lose time in three places. A request for another node's shard waits for its router's tick, and
then for that replica to close a slot, where 0.1 waited for one tick only. A node that wakes after a slot's end may no longer put new requests
into that slot. And an answer waits for the skew bound (both by Rule 14). We did not time these stages, but changed each in turn:

- **Close early:** `close_lead` is 0.5 ms instead of 0.25 ms.
- **Send early:** `send_lead` is 0.45 ms instead of 0.2 ms.
- **Send at once:** `Route::advance` hands requests to the series in every iteration, not only at the tick.
- **No skew wait:** `--set skew_bound_micros=1`. This is no usable setting, but it bounds what the wait costs.

Series 3 had five rounds. Each ran 0.1, and then the five forms of the second design in a random order:

    clockwork bench --accounts 2M --gateways 2000 --rate 3M --seconds 3 --warm-seconds 1

Each cell gives p50 / p99 / cores / sync p99. No request was refused.

| Build | Round 1 | Round 2 | Round 3 | Round 4 | Round 5 |
| --- | --- | --- | --- | --- | --- |
| 0.1 | 8.19 / 163.58 / 15.07 / 1.79 | 7.31 / 14.94 / 10.77 / 2.56 | 6.39 / 11.67 / 10.46 / 2.30 | 7.73 / 23.07 / 10.58 / 3.84 | 14.81 / 27.92 / 10.18 / 6.14 |
| Unchanged | 6.85 / 11.80 / 10.52 / 1.41 | 7.14 / 12.32 / 10.64 / 1.66 | 7.63 / 13.50 / 10.79 / 2.05 | 15.20 / 32.11 / 10.22 / 6.66 | 10.09 / 17.56 / 10.78 / 3.58 |
| Close early | 6.42 / 11.14 / 10.37 / 1.28 | 7.47 / 13.04 / 10.82 / 2.05 | 7.27 / 14.35 / 10.48 / 1.79 | 37.75 / 124.26 / 8.72 / 14.34 | 10.03 / 19.27 / 10.70 / 4.10 |
| Send early | 6.75 / 11.93 / 10.63 / 1.54 | 7.37 / 12.78 / 10.92 / 1.92 | 7.31 / 12.12 / 10.69 / 1.92 | 18.22 / 56.36 / 9.99 / 7.68 | 16.12 / 35.65 / 10.19 / 7.17 |
| Send at once | 6.13 / 11.01 / 10.53 / 1.41 | 7.67 / 13.70 / 11.02 / 2.30 | 6.78 / 11.21 / 10.77 / 1.79 | 7.60 / 12.71 / 10.88 / 2.56 | 8.22 / 16.12 / 10.73 / 2.82 |
| No skew wait | 7.21 / 11.99 / 10.75 / 1.54 | 7.27 / 12.06 / 10.79 / 1.79 | 7.50 / 13.11 / 10.62 / 1.92 | 8.65 / 16.65 / 10.87 / 2.82 | 7.47 / 13.43 / 10.53 / 1.79 |

The host was busy in rounds 4 and 5: the machine's cores waited 80 s and 25 s for it during the second design's runs, against 0.5 s in round 1.
Latency there follows the sync time, whatever the build, so only rounds 1 to 3 compare the changes. The first run of 0.1 was among the
first on a fresh machine, and its p99 and cores are far outside its other runs.

- Removing the skew wait gained nothing that we can see at this rate (a mean p50 of 7.33 ms against 7.21 ms), so that guess was wrong.
- Closing early (7.05 ms) and sending early (7.14 ms) are within the spread of the unchanged build.
- Sending at once (6.86 ms) won two of the three rounds by 0.7 and 0.9 ms, and lost the other by 0.5 ms. It is the one worth another trial, but
  it is no clear gain. It also gives up the bound of one datagram for each session and slot, which matters more as shards and routers multiply.

## A series that was wasted

Series 2 ran the same six builds for five rounds with `--rates 10k,3M`. Our filter kept the wrong lines of that output, so its latencies are lost.
All 30 runs ended without error, and each checked 13.4 million answers.

## The committed code

`225779b` also has the tuning for separate machines, and a third connection for each gateway. It alternated with 0.1 on a fresh machine. Nothing was refused, and each run's 28 million answers were checked and clean.

    clockwork bench --accounts 10M --gateways 2000 --rate 3M --seconds 6

| Build | p50 | p99 | Cores |
| --- | --- | --- | --- |
| 0.1 | 6.88, 7.93, 8.91, 6.59 | 13.04, 15.34, 17.04, 11.67 | 10.71, 10.95, 10.95, 10.78 |
| `225779b` | 7.47, 8.98, 8.03, 7.83 | 13.17, 15.93, 14.48, 14.09 | 10.88, 11.11, 11.07, 11.09 |

The median p99 is the same, at 14.2 and 14.3 ms. The second design's p50 is 0.5 ms higher, and it took about 2% more cores in every pair.
