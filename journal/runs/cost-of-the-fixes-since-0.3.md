# What do the fixes since release 0.3 cost at the peak?

**Answer.** With all the fixes, the median latency was 8.6 to 13.3 ms against 6.8 to 7.3, and p99 was 17 to 73 ms against 15 to 18. Through an HTTP edge the median was about 2 ms higher. No request was refused. Most of that is [the second commit](../bugs/replays-and-the-feed-go-unchecked.md): before it, the median was about 0.2 ms higher.

**Date.** 2027-01-09. **Status.** The set of `ad569616` stands. A shard beside a witness was not timed, and neither were sites and card events.

Each set ran on a fresh virtual machine with 32 cores of an AMD EPYC, with release builds of `33a85660` and of the fixes in turn. The rows are in the order of the runs.

```sh
clockwork bench --accounts 80M --gateways 2000 --history-share 0.01 --rate 3M --seconds 15
```

| Commit | p50 in ms | p99 | p99.9 | Longest | Nodes' cores | Refused or unknown | Stolen, in s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `33a85660` | 6.88 | 16.78 | 22.94 | 37.81 | 11.41 | 0 | 0.91 |
| `ebf69e7d` | 6.98 | 16.91 | 30.67 | 49.76 | 11.44 | 0 | 0.80 |
| `33a85660` | 6.29 | 15.40 | 32.64 | 46.10 | 10.90 | 0 | 0.28 |
| `ebf69e7d` | 7.18 | 15.60 | 20.71 | 36.18 | 11.59 | 0 | 1.06 |
| `33a85660` | 6.91 | 16.19 | 22.68 | 35.42 | 11.19 | 0 | 0.38 |
| `ebf69e7d` | 7.11 | 17.43 | 24.90 | 58.50 | 11.14 | 0 | 0.23 |

A later set has the fixes of clocks, long purchases and routers too.

| Commit | p50 in ms | p99 | p99.9 | Longest | Nodes' cores | Refused or unknown | Stolen, in s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `33a85660` | 8.78 | 21.63 | 30.54 | 50.81 | 11.58 | 0 | 15.05 |
| `5a126ec3` | 7.83 | 53.22 | 97.52 | 119.20 | 11.84 | 0 | 1.75 |
| `33a85660` | 7.47 | 17.83 | 28.05 | 66.98 | 11.92 | 0 | 2.38 |
| `5a126ec3` | 7.01 | 15.27 | 21.10 | 39.11 | 11.78 | 0 | 1.24 |
| `33a85660` | 6.19 | 13.83 | 17.96 | 50.96 | 11.29 | 0 | 0.25 |
| `5a126ec3` | 7.08 | 22.15 | 33.16 | 47.75 | 11.65 | 0 | 1.05 |

The next set tries [a second commit for every answer](../bugs/replays-and-the-feed-go-unchecked.md). Its build is `489658c5` with that change, so it also has the growing batches of `9453b421` and the quota of `93f54fd6`.
The host took much of the cores away from release 0.3, so the quiet runs above are the better comparison: the median rises from about 7 ms to 8.3 or more. In the run that refused 3 million requests, one sync took 590 ms. That was not traced further.

| Commit | p50 in ms | p99 | p99.9 | Longest | Nodes' cores | Refused or unknown | Stolen, in s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `33a85660` | 135.27 | missed | missed | missed | 8.59 | 11,815,445 | 162.66 |
| Second commit | 10.16 | 21.63 | 28.31 | 49.72 | 11.25 | 0 | 6.78 |
| `33a85660` | 10.88 | 154.14 | 217.06 | missed | 10.95 | 5,153 | 40.16 |
| Second commit | 8.65 | missed | missed | missed | 10.04 | 3,008,370 | 2.23 |
| `33a85660` | 7.60 | 23.20 | 50.33 | 75.25 | 10.99 | 0 | 9.74 |
| Second commit | 8.29 | 16.71 | 23.33 | 34.39 | 10.49 | 0 | 0.29 |

The last set has every fix on a request's path. Its two slow runs also lost more time to the host, and had slower syncs, for which an answer now waits twice. That was not traced further.

| Commit | p50 in ms | p99 | p99.9 | Longest | Nodes' cores | Refused or unknown | Stolen, in s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `33a85660` | 6.82 | 15.66 | 21.36 | 35.89 | 11.16 | 0 | 1.05 |
| `ad569616` | 13.30 | 73.40 | 114.82 | 132.15 | 11.15 | 0 | 12.90 |
| `33a85660` | 6.95 | 15.47 | 21.36 | 41.31 | 11.41 | 0 | 2.53 |
| `ad569616` | 8.59 | 17.30 | 28.84 | 41.06 | 10.90 | 0 | 0.52 |
| `33a85660` | 7.27 | 18.35 | 36.70 | 61.45 | 11.35 | 0 | 0.95 |
| `ad569616` | 11.80 | 48.76 | 90.70 | 118.00 | 11.62 | 0 | 4.39 |

Each of those runs was followed by `clockwork bench-edge --listener http --rate 50000 --seconds 8`, which refused nothing.

| Commit | p50 in ms | p99 | Longest | Edge's cores |
| --- | --- | --- | --- | --- |
| `33a85660` | 3.7, 3.9, 3.6 | 6.1, 7.0, 6.0 | 20.1, 19.8, 13.6 | 2.11, 2.20, 2.09 |
| `ad569616` | 5.8, 5.7, 6.0 | 9.5, 8.1, 9.5 | 14.5, 20.9, 16.0 | 2.18, 2.19, 2.32 |

An earlier set had 20 million accounts and 20 s, just after the check of results had been added. The host took much of the cores away in one run of each build, and both then refused requests.

| Commit | p50 in ms | p99 | p99.9 | Longest | Nodes' cores | Refused or unknown | Stolen, in s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `33a85660` | 6.82 | 15.60 | 21.63 | 45.76 | 11.43 | 0 | 8.89 |
| `377f4dc7` | 20.71 | missed | missed | missed | 10.34 | 3,829,896 | 119.99 |
| `33a85660` | missed | missed | missed | missed | 7.05 | 30,265,431 | 303.15 |
| `377f4dc7` | 6.88 | 16.71 | 23.20 | 48.88 | 11.14 | 0 | 4.70 |
| `33a85660` | 6.23 | 14.29 | 20.05 | 41.00 | 10.64 | 0 | 0.74 |
| `377f4dc7` | 6.39 | 15.99 | 24.12 | 49.18 | 10.80 | 0 | 0.85 |

Nothing was tuned.
