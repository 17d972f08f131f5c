# What does release 0.3 do at the peak?

The slow growth of the crew was later [taken back](../decisions/quick-crew.md), as it doubled the p99 at lower rates.

**Answer.** It decides 3 million a second for ten minutes, with no eviction and no refusal after the warm-up, at a p99 of 13.6 ms on 10.3 cores. That is twice the floor in both, so **the targets for latency and cores are missed.**
Against `c86cc828`, p99 is 22% lower and the cores are 7% fewer. **No rate that we tried held 10 ms, not even 500,000 a second.** The rerun of the peers failed, and gave no figure.

**Date.** 2027-01-08. **Status.** The figures stand. The tail at low rates and the peers are open.

## The problem

[The last run of ten minutes](../decisions/whole-cluster-speed.md#at-full-size) refused 20 million requests and evicted two replicas, and [the runs after the repairs](../decisions/steady-peak.md) were shorter.

All of the runs below are of `4e9be5f5`, except those marked as the baseline. One fresh virtual machine with 32 cores of an AMD EPYC ran them in this order, and nothing else. Its host was shared, but quiet.
Each had two shards of two replicas, a spare, 2,000 gateways, encryption, the feed and a fresh seed. Every check was clean: it covered the answers of 1% of the accounts and of the hottest, and every final balance.
[The raw lines](../data/peak-of-release-0.3/runs.txt) have the rest, and [the script](../data/peak-of-release-0.3/measure.sh) has the flags.

```sh
cargo build --release -p clockwork -p clockwork-floor
journal/data/peak-of-release-0.3/measure.sh peak
journal/data/peak-of-release-0.3/measure.sh pair OLD   # three times; OLD is a release build of c86cc828
journal/data/peak-of-release-0.3/measure.sh rates
cargo build --release --manifest-path testing/baselines/Cargo.toml --target-dir target/peers
journal/data/peak-of-release-0.3/measure.sh peers      # needs etcd, PostgreSQL and 20,128 open files
```

## Ten minutes

This run had 80 million accounts and the default settings of `bench`. The floor ran for 20 s before it and after it.

| 3 million a second | The floor before | Clockwork | The floor after | Target |
| --- | --- | --- | --- | --- |
| Refused or unanswered | 0 | 0 of 1.8 billion | 0 | |
| Evictions | | 0 | | |
| Servers' cores | 5.10 | 10.28 | 5.06 | 5, missed |
| p50 in ms | 4.06 | 5.54 | 4.05 | 4, missed |
| p99 in ms | 6.59 | 13.57 | 6.59 | 7, and 1.25 times the floor's; missed at 2.06 times |
| p99.9 in ms | 9.47 | 20.97 | 11.26 | |
| p99 of the worst 10 s in ms | 6.62 | 17.96 | 6.62 | 10, missed |
| Opening the accounts | | 26.1 s | | 10 s, missed |
| Stolen | 0.29 s | 11.13 s | 0.29 s | |

The two seconds of warm-up refused 325 requests. After them the longest wait was 43.6 ms, and the longest sync 20 ms. The nodes finished 32 checkpoints, and their memory stayed at 47 GB.
The routers took 5.5 cores, of which 4.3 were in the kernel. The core threads took 3.1, the logs 0.6 and the ledger threads 0.4.

A request wrote 114 bytes to disk. If the feed still has [the 44 that we measured before](../decisions/steady-peak.md#bytes), 70 remain, so the target of 55 is missed over these ten minutes. They include the log's first lap, which we did not measure apart here.

**None of the 60 windows held 10 ms.** They range from 11.4 to 16.5 ms, and do not grow worse. The worst 10 s above is higher because it may begin between these windows' bounds.

| From | p99 of each 10 s in ms |
| --- | --- |
| 0 s | 13.1 13.0 14.9 14.2 13.2 12.2 14.8 14.2 12.3 13.0 11.5 12.6 |
| 120 s | 13.7 12.8 14.3 14.1 14.3 13.8 13.2 13.5 14.4 16.1 13.2 11.7 |
| 240 s | 13.5 14.4 14.0 12.5 13.0 13.2 16.5 13.4 15.3 14.2 13.7 12.2 |
| 360 s | 16.0 14.9 12.3 14.4 14.6 13.5 11.4 14.6 13.5 13.2 13.2 14.1 |
| 480 s | 13.5 13.0 13.2 13.6 14.5 12.3 12.3 11.8 14.7 12.1 12.8 12.5 |

## Against the baseline

The two took turns for 15 s at 3 million a second, with 20 million accounts. The baseline got `--set feed_bytes=256MiB`, which is what today's `bench` sets. Neither had a refusal or an eviction in the measured time.

| Three runs each | The baseline, `c86cc828` | Release 0.3 |
| --- | --- | --- |
| p50 in ms | 6.68, 6.75, 6.68 | 5.80, 6.03, 5.51 |
| p99 in ms | 16.91, 18.35, 16.12 | 13.76, 13.17, 12.71 |
| p99.9 in ms | 25.17, 25.03, 26.74 | 19.92, 18.35, 19.92 |
| The longest wait in ms | 33.90, 33.35, 35.47 | 33.13, 34.68, 36.55 |
| Servers' cores | 11.08, 11.13, 11.10 | 10.31, 10.57, 10.23 |
| Of those, in the kernel | 5.25, 5.28, 5.28 | 5.41, 5.63, 6.22 |
| Bytes to disk for each | 180, 181, 180 | 153, 152, 152 |
| Opening the accounts in s | 9.1, 8.5, 9.0 | 5.4, 5.4, 5.5 |
| Stolen during the whole command in s | 0.35, 0.28, 0.33 | 0.25, 0.99, 0.37 |

The longest wait is no better, and the kernel takes more. The bytes of such short runs say little about a settled cluster: eight checkpoints finished in each of the baseline's, and four in each of the others.
Each commit ran its own load tool.

## Other rates

Each rate ran once for 10 s, with 20 million accounts. The first four followed one another on one cluster, with 0.91 s stolen in all. The last had its own, with 0.4 s stolen.

| Offered a second | Decided | p50 in ms | p99 in ms | Servers' cores |
| --- | --- | --- | --- | --- |
| 500,000 | All | 3.69 | 11.01 | 5.9 |
| 1 million | All | 4.65 | 13.89 | 6.9 |
| 1.5 million | All | 4.85 | 12.19 | 8.5 |
| 2 million | All | 4.85 | 11.27 | 8.7 |
| 8 million | 6.70 million | 87 | missed | 13.4 |

We expected the low rates to hold 10 ms, but p99 hardly depends on the rate. The load tool was at most 0.5 ms late at p99 in those four. [An older build](peers.md#again-at-d98ae9d) had 4.0 to 4.4 ms at 500,000 and under 10 ms at 2 million,
though without the feed, with other settings for its routers and on another machine. **So this may be a regression.** We ran neither the baseline nor the floor at these rates, and do not know the cause.
The next step is to alternate both commits at 500,000 and 1 million, with and without the feed.

At 8 million, 13.3 million of 80 million requests were refused, and nobody was evicted. The load tool itself was 55 ms late at p99, so part of that latency is its own.

## The peers

**There are no new figures for Raft, etcd or PostgreSQL.** Raft's first trial was refused, because its 2,000 gateways need 20,128 open files and the machine allowed 20,000. We kept only the first 2,000 characters of that part's
output, and the error's backtrace filled them, so we do not know whether etcd and PostgreSQL ran. `--gateways 1900` should fit that limit, but was not tried.

The last figures are still those of [peers.md](peers.md), from other machines and older code. There Raft held 10 ms at 500,000 a second, PostgreSQL at 10,000, and etcd at no rate. These runs therefore do not show that release 0.3 holds 10 ms at a higher rate than Raft.
