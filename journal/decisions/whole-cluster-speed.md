# Where does a whole cluster's time go?

*Its next steps were tried in [core-thread.md](core-thread.md), which takes the slower crew and corrects the estimates.*

**Half goes to the routers, mostly in the kernel, a third to the core threads, and a tenth to the disk threads.** Cheaper retries raised one overloaded shard from 2.44 to 2.70 million a second. Longer stretches of work
lowered the p99 of two shards at 3 million from 15.1–16.7 ms to 12.3–15.5 ms. The cluster still takes about 10.3 cores. The aims of one shard for 3 million, half busy, and of 10 ms are missed, so two shards stay the default.
2027-01-08; both changes stand.

## The problem

[Parcels](parcels.md), [accounts by bucket](accounts-by-bucket.md), [the ID table](id-table.md) and [the I/O threads](io-threads.md) gained much in microbenchmarks and nothing in a cluster.

The figures come from three series, each on a fresh virtual machine with 32 cores of an AMD EPYC that ran nothing else. The hosts were shared, so the tables give the stolen time. Every run's check was clean.

```sh
clockwork bench --accounts 20M --seconds 8 --history-share 0.02   # two shards, 2,000 gateways, 3 million a second
python3 journal/data/whole-cluster-speed/profile.py target/release/clockwork 34 --accounts 20M --seconds 8 --history-share 0.02
```

The patches in [data/whole-cluster-speed](../data/whole-cluster-speed) let one build switch between the variants.

## The profile

This run had the cheaper retries and the slower crew, but not the longer work. Each of the four core threads was 86 to 88% busy. The load has bursts of up to twice its rate for up to 25 ms, which probably make most of the tail.

| Core threads, 3.48 cores in all | Cores |
| --- | --- |
| `Batch::apply`, with no line above 7% | 0.59 |
| `Table::guess_all` and `Batch::prefetch`, which wait for memory | 0.49 |
| The kernel's unlocking and switching, where wake-ups are charged | 0.33 |
| `memmove` | 0.21 |
| The cipher between nodes | 0.14 |
| `malloc` and `free` | 0.12 |
| `Pages::find` | 0.10 |
| Packing for the log, and digests | 0.10 |
| Functions of under 0.03 each, led by `Evidence::trouble`, walks of maps and `refresh_report` | 1.40 |

So the ledger takes about 200 ns for an authorization on each replica here, twice what it takes alone. The whole thread takes 580 ns with two shards, and 370 ns with one that is saturated.

The routers took 1.03 cores in user code and 4.85 in the kernel, for a million messages a second. Their profile is flat: the kernel's unlocking 0.37, `Sessions::answer` 0.22, `__udp4_lib_lookup` 0.19,
`Admission::admit` 0.19, switching 0.15, `__udp_enqueue_schedule_skb` 0.13, and nothing else above 0.11.

## Cheaper retries

A retry decoded all 22 stored responses of its block. In an overloaded run of the first series, with 79 s stolen, `Pages::find` took 0.23 cores and `memmove` 0.32. On a busy shared machine, half of
`memmove` was called from there. It now compares eight bytes of each ID and skips the others. One shard that was offered 3 million decided **2.70 million in place of 2.44**, in one run each.

## Longer work, and a slower crew

The core stopped its work after 125 µs, and went through all its other duties. It now goes on for up to 500 µs if no tick falls due in that time. The *slower crew* grows after 16 ms without rest in place of 4, and counts
25% of a thread as overhead in place of 10%. In the third series, each cell has p50 and p99 in ms, then the cores of all nodes and of the core threads. At most 1 s was stolen in a run.

| Seed | Before | Longer work | With the slower crew too |
| --- | --- | --- | --- |
| 14839 | 5.73, 15.40; 10.23, 3.49 | 5.96, 12.26; 10.00, 3.37 | 6.19, 14.42; 9.89, 3.37 |
| 8464 | 5.77, 16.65; 10.32, 3.52 | 6.16, 15.47; 10.39, 3.44 | 6.03, 13.63; 10.07, 3.41 |
| 3632 | 6.23, 15.07; 10.54, 3.50 | 6.39, 14.22; 10.53, 3.45 | 5.90, 13.76; 9.78, 3.34 |

Longer work gains 0.9 to 3.1 ms at p99, costs 0.2 to 0.4 ms at p50, and saves no cores to speak of. The slower crew saves 0.1 to 0.75 cores. **It is not taken:** a survivor would wait four times as long for its threads, and no
failover was measured with it. A pair of runs with one shard tells nothing: 2.41 million with longer work and 32 s stolen, and 0.94 million without it and 105 s stolen.

## What else was tried

| Series | Variant | p99 in ms | Cores | Stolen s |
| --- | --- | --- | --- | --- |
| 1 | One shard: 1.68 million decided | missed | 8.49 | 61.6 |
| 1 | Two shards: 2.22 million decided | missed | 9.35 | 78.9 |
| 1 | One shard, `router_threads=3`: 2.49 million decided | missed | 7.71 | 1.6 |
| 1 | Two shards, `router_threads=2` | 94.4 | 9.84 | 0.1 |
| 2 | Cheaper retries alone | 27.8, 49.6, 18.1 | 11.06, 10.64, 10.52 | 10.3, 0.8, 0.3 |
| 2 | The slower crew, the second time under `perf` | 30.4, 19.9 | 10.61, 10.83 | 3.9, 1.3 |
| 2 | The same, with three shards | 17.8 | 12.06 | 5.9 |
| 2 | The same, with a fixed 250 µs of work | 15.6 | 10.11 | 0.4 |
| 2 | The same, with `send_window_budget_per_s=90000` | 15.0 | 10.04 | 0.4 |

## Wrong guesses

- The crew was thought to waste more than a core. Slowing it saves about 0.4.
- A budget of 30% fewer messages should have saved packets. The gateways still sent 490,000 a second. The cause was not looked for.
- Snapshots were suspected, but are not among the core's 34 largest functions. No checkpoint finished within a run of the third series, so **these figures leave out what checkpoints cost.**
- Huge pages were thought to be missing. The ledger and the heaps ask for them already; whether the host grants them was not checked. Entries that are applied twice were not counted.

## Next steps

The gains are estimates.

1. Do the core's duties of membership and reporting once in a tick or on a change, and wake other threads less often: 0.5 to 0.8 cores.
2. Run the ledger on a thread of its own. At 200 ns, one shard would then carry 3 million at 60%, and one shard takes about 2.5 cores less than two.
3. Grow the crew at once when a peer is lost, and slowly otherwise: 0.4 cores. Beyond that, the routers need fewer packets.

## At full size

**[steady-peak.md](steady-peak.md) and [grown-load.md](grown-load.md) deal with the faults that this section leaves open.**

`c694b703` and `c86cc828` took turns on 32 quiet cores, with 80 million accounts, 2,000 gateways, 3 million a second and the feed. [The raw lines](../data/whole-cluster-speed/full-size.txt) have every run.
In runs of 20 s, p99 was 14.8 and 15.2 ms on 10.6 and 9.9 cores, against 172, 32 and 122 ms on 10.8 to 11.4 cores. The floor had 6.5 ms on 5.1 cores, so we are at 2.3 times its p99 and twice its cores.

The third run was to last ten minutes, and filled its disk. We first suspected the pages that rest on the log. On another machine the same command showed the cause: a replica was evicted while the accounts were being opened,
and the spare then reserved a witness's log as large as a replica's for each shard, which the sizing in `bench` does not count. Both faults are open.

The reason given for those evictions was "held up too many slots", and both replicas of one shard were evicted in turn.

With `--set witness_bytes=1GiB`, that machine ran `7ec210af` for ten minutes, with 319 s of steal. **It refused 20 million of 1.8 billion requests, so p99 was missed altogether.** The median was 6.4 ms on 8.9 cores, and the check was clean.
There were two evictions, 32 checkpoints and a sync of 426 ms. The floor's p99 was 7.3 ms before and 6.9 ms after at about the same rate of steal, so the host alone does not explain it.
We did not keep the time line, and have not found the cause. Each request wrote 120 bytes, of which the feed has about 44, where we had inferred 92 after the log's first lap.
