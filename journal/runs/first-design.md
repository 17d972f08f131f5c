# Performance of the first design

**These figures are of the first design, which ended with release 0.1.** In it, every slot waited for every node. [performance.md](../../docs/reference/performance.md) has what
has been measured since. This page stays because most of its runs, such as those of ten minutes and those against other systems, have not been repeated.

The targets are those of Kestrel Pay, the made-up card network that Clockwork was built for. On one machine, two replicas decided 3 million
authorizations a second for ten minutes on 7.1 cores, with nothing refused. p99 was within 10 ms in 55 of its 60 windows. **No run kept it
throughout**, and most other targets for the tail are missed. No check found a wrong answer or balance.
[Separate machines](first-design-machines.md) have their own page.

## The targets

Default settings, 80 million accounts, 2,000 gateways and 3M/s unless stated. We had two kinds of virtual machine, and the same work takes
nearly half as much CPU again on the AMD as on the Intel. Each figure is one run, the latest on its kind of machine. Where marked † the
host kept our cores waiting for over 0.2 s in each second. [The journal](peak.md#the-final-runs) has every run, the earlier ones too.

| | Target | Intel | AMD | |
| --- | --- | --- | --- | --- |
| Two replicas, 10 minutes | p99 within 10 ms in every 10 s | 55 of 60 windows, and 7.8 ms in the median one; 17 ms over all | None, and 29 ms over all † (b). On a quiet host 43, and 13.5 ms (a) | **missed** |
| | p99.9 within 50 ms; no false eviction | 36 ms; none | 54 ms † (b), 27 ms (a); none | met, but for † |
| Three replicas, 10 minutes | The same | | No window; 127 ms over all, 0.16% refused, no eviction † (b) | **missed** |
| Headroom | 4M/s for 60 s at p99 10 ms | 10.6 ms, with three shards, 40M accounts and for 15 s (c) | All decided, at 34 ms † (b); 16 ms for 10 s | **missed** |
| | The highest rate that holds 10 ms | 3M/s, for 75 s (c) | 2M/s, for 10 s | |
| Cost | At most 10 cores | 7.1, and 56 GB. For each authorization: 59 B between nodes, 107 B to disk, 39 B of each replica's memory | 9.5 to 10.7 | met on Intel |
| Light load | p50 within 3 ms at 10,000/s | | 1.9 ms (a) | met |
| | An idle node under 0.1 cores | 0.072, with 1M accounts (c) | 0.125 (a) | met on Intel |
| A replica set killed | No latency over 150 ms, none lost, the peak carried | 104 ms (c) | 167 ms †; 137 to 165 with 4M accounts | met on Intel |
| A replica set frozen | The same | 101 ms (c) | 254 ms †; 119 to 139 with 4M accounts | met on Intel |
| One of three killed | The same | | 134 ms (b) | met |
| A 40 ms pause | No latency over 100 ms, no state copied | | 90 ms, nothing copied | met |
| 1% loss between nodes | p99 10 ms | 9.0 ms (c) | 14 ms | met on Intel |
| One account takes half | 3M/s at p99 10 ms | 17 ms (c) | 15 ms | **missed** |
| Overload: 8M/s for 8 s, with 4M accounts, four runs (d) | 90% of the highest rate decided; prompt refusals; memory flat | | 6.9 to 7.2M/s; refusals p99 9 ms. Memory was flat at full size (b) | met |
| | Fair refusals | | 93 to 139% of a fair share in each second; 88 to 160% over the whole | **missed** |
| | Normal within 1 s | | 0.1 s in one run. In three, p99 never kept to its earlier level for a whole second, and was 12 to 34 ms over the next 8 s | **not shown** |

Unmarked figures are of `9a3e172`; (a) is `c902f00`, (b) `22a2ae6`, (c) `3ed2e10` or a build just before it, and (d) `4b7176f`. No request was lost in any
failover, and the survivor carried the peak each time.

![p99 of each ten seconds, over ten minutes](../data/first-design/windows-peak.svg)

A gap is a window in which over 1% of requests were not decided. The two runs on hosts that were short of cores are of `22a2ae6`.

![The highest latency around a fault](../data/first-design/timeline-failover.svg)

The fault is at 0, and the commit `c902f00`. The latency before it is high because the disk was still slow from opening the accounts.

## Against the baseline

The [first whole version](baseline.md), `fff2825`, has no encryption. It and `9a3e172` were run alternately on an AMD machine, three times each, with
10 million accounts and 2,000 gateways, for 6 s from a cold start. The baseline has one shard, its best, and this version two.

| Offered a second | p50 then, ms | p50 now | p99 then, ms | p99 now | Cores then | Cores now |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5M | 6.1, 6.8, 6.3 | 2.6, 3.0, 2.9 | 10.5, 14.9, 10.7 | 4.4, 5.4, 5.2 | 4.6, 4.9, 4.7 | 6.7, 7.5, 7.0 |
| 1M | 6.4, 6.9, 7.0 | 4.0, 4.7, 4.2 | 10.2, 12.6, 13.2 | 6.7, 8.8, 8.8 | 5.8, 6.5, 6.5 | 7.8, 8.9, 8.3 |
| 2M | 8.0, 10.2, 9.4 | 5.9, 5.6, 5.8 | 17.4, 21.8, 20.8 | 12.8, 13.2, 12.3 | 7.2, 7.9, 7.8 | 9.8, 9.3, 9.5 |
| 3M | 12.9, 15.1, 14.2 | 7.4, 6.4, 7.2 | 25.4, 38.0, 30.0 | 18.4, 21.8, 20.1 | 8.0, 8.5, 8.3 | 11.1, 10.3, 10.6 |

At 3M/s the median has halved and p99 is a third shorter, for two more cores. p99.9 is no better there: 32 to 50 ms against 31 to 52.

![Median and p99 against the offered rate](../data/first-design/latency-versions.svg)

## While an operator works

p99 in milliseconds of 8 s at 1M/s, on an AMD machine at `9a3e172`: 2 x 2 nodes with the feed on, 4 million accounts, 2,000 gateways, and every tool on
the same cores and disk. Each row is one cluster, on which the columns ran in turn. The answers of 5% of the accounts were checked.

| Nothing | Ten scrapes a second | Feed: binary | JSON | Parquet | Backup | Import | Nothing | A replica set drains (highest latency) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8.1 | 8.7 | 9.4 | 9.2 | **10.5** | **14.6** | 9.4 | 9.0 | **28.6** (**65**) |
| 7.2 | 7.3 | 6.9 | 7.3 | 7.2 | 8.0 | 7.8 | 7.0 | 8.7 (**26**) |
| **10.6** | **20.2** | **12.5** | **11.5** | 7.5 | 8.5 | 8.1 | 8.3 | **13.2** (**43**) |

The host kept the cores waiting for 9, 3 and 32 s in these rows. On the quiet one everything kept within 10 ms, and on the others not. The highest latencies with
nothing going on were 23 to 46 ms, so a drain's 25 ms cannot be shown here; [it held in two runs of four](../decisions/changing.md#the-stall) on the Intel machine.
Unused, these tools [cost nothing that we could measure](peak.md#after-the-operators-tools).

## How it was measured

One virtual machine at a time: 32 cores, 125 GiB, Linux 6.18 and one virtual disk, shared by all nodes, the arbiter and the
load tool, which takes 7 to 11 cores. TLS is on, every replica syncs before the answer, and checkpoints run.
[benchmarks.md](../../docs/reference/benchmarks.md) explains the command.

    cargo build --release
    bench="target/release/clockwork bench --accounts 80M --gateways 2000 --json"
    peak="$bench --rate 3M"
    $peak --seconds 600                        # and with --replicas 3
    $peak --seconds 20 --scenario kill         # and freeze, pause, loss; kill with --replicas 3
    $peak --seconds 20 --hot-share 0.5
    $peak --seconds 60 --scenario overload --overload-rate 8M
    $bench --rate 4M --seconds 60
    $bench --rates 0.5M,1M,1.5M,2M,2.5M,3M,3.5M,4M,4.5M,5M --seconds 10
    $bench --rate 10k --warm-seconds 10 --seconds 20
    $bench --rate 10k --warm-seconds 5 --seconds 10 --scenario idle
    SHARDS=2 DURATION=6 testing/harness/scripts/staircase 500000 1000000 2000000 3000000    # SHARDS=1 at the baseline

- The disk is slow after the accounts are opened, so the load first rests for 35 s. Runs marked (a) sent 45 s of uncounted load instead.
- The short runs at full size checked every answer. The ten-minute runs checked those of 13 to 16% of the accounts, always with the hottest,
  and audited all 80 million balances.
- At the peak about a third of the answers are declines, and two thirds with the hot account.
- A sync on this virtual disk [probably does not reach the medium](../decisions/disk-tails.md). A disk on which it does may be slower.

## The next bottleneck

1. **The shared disk sets the tail.** Two replicas write 320 MB/s to it, about what it takes before it stalls, and three write 430.
   Each replica set should have a disk of its own.
2. **The routers set the cost.** On AMD they take 5.8 of 9.55 cores (a), and the threads that order and apply take 2.9. Even between the slow spells
   p99 is about 9.4 ms there, and 7 to 9 on Intel, so there is little margin for anything else to go wrong.
3. **The core threads set the ceiling.** All four were nearly full in the overload. Going further takes more shards, and so more cores.

## Against what Kestrel runs today

[`testing/baselines`](../../testing/baselines/README.md) puts each peer behind Clockwork's own router, with 2,000 gateways, TLS and every
answer checked. Raft is openraft around Clockwork's own ledger and log. These are trials of 5 s, one or two at each
rate, on a VM of 32 cores and one disk. Clockwork and Raft from 500k to 3M/s, and the kills, are at `d98ae9d`. Lighter
loads, saturation and the databases are at `69aeea0`, on other such VMs. [The journal](peers.md) has them all.

| | Crashes survived | p50/p99 at light load | Highest rate tried with p99 in 10 ms | p50/p99 at 2M/s | Cores; bytes to disk for each | Decided at saturation | Highest latency at a kill |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Clockwork 2x2 | 1 | 2.0/3.1 ms | 2M/s; 13 ms at 3M/s | 5.7/9.6-9.9 ms | 9.5; 116 | 6.5M/s | 102, 106 ms |
| Clockwork 3x1 | 2 | 1.9/2.9 ms | 1M/s | 7.5/13-16 ms | 8.6; 150 | 3.8M/s | 103, 129 ms |
| Raft, five members | 2 | 2.9/4.0 ms | 500k/s | 9.9/27-45 ms | 14.2; 264 | 4.1M/s | 109, 116 ms |
| PostgreSQL and a synchronous standby | 1, by hand | 2.8/5.1 ms | 10k/s | | 10.4; 1,268 | 438k/s | not measured |
| etcd, five members | 2 | 5.4/17 ms | none | | 7.0; 959 | 65k/s | not measured |

Costs are at 2M/s, but at 300k/s for PostgreSQL and 50k/s for etcd. Kills are at 1M/s.

![Median and p99 against the offered rate, for each peer](../data/first-design/peers.svg)

A p99 line ends where over 1% of requests were not decided.

**What the slots gain.** 3x1 against Raft is like for like: one ledger, two crashes survived. It keeps three replicas
instead of five. From 1 to 2M/s it takes 40 to 45% fewer cores and disk bytes, and its median is about 2 ms shorter. Both
keep up with 3M/s, at p99 30-33 ms against Raft's 81-96. It showed *no* higher ceiling at `69aeea0`, and no shorter stall at a
crash. The higher rate comes from shards, which the slots keep in one order. Most of the gap to the databases is the
ledger and its batching, which Raft has here too.

**What favours whom.** One disk and one set of cores favour Clockwork, as Raft has more replicas to fit. Beside Raft
the load tool was itself late, which is part of Raft's latency: at p99 by 2-3 ms at 1M/s, 7-10 at 2M/s and 17-20 at 3M/s,
against under 1 beside Clockwork. With the data in memory (`69aeea0`), p99 at 2M/s was 16 ms for Raft, 12 for 3x1 and
6.8 for 2x2. The loopback favours Raft and etcd, whose leader
sends everything four times. The databases had 100,000 accounts instead of 4 million, and no TLS on their own links.
