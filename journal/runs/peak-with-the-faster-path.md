# What do pledges, shared processes, runs and the cheap steps gain together?

**Answer.** With 20 million accounts, p50 fell from 8.4 to 5.4 ms and p99 from 15.5 to about 10, on one core less. That is the edge of the target in runs of 10 s, and ten minutes with 80 million accounts miss it, at a p99 of 14.1 ms. Measured on 2027-01-10.

Release 0.4 (68c2bb2c), the floor and ca4d44b8 ran in turn, three times, on a virtual AMD EPYC with 32 cores and nothing else running. Each step has its own entry: [pledges](../decisions/pledges.md), [one process for a machine's shards](../decisions/one-process-for-a-machine.md), [runs of authorizations](../decisions/runs-of-authorizations.md) and [the kernel's time](../decisions/kernel-time.md).

    target/release/floor --rate 3000000 --seconds 8 --threads 3
    target/release/clockwork bench --rate 3M --seconds 10 --accounts 20M --history-share 0.03

No run refused a request. Each checked every answer of 3% of the accounts and of the hottest, and every final balance, and none was wrong.

| | p50 in ms | p99 in ms | Servers' cores | The load's cores | Stolen time in s |
| --- | --- | --- | --- | --- | --- |
| The floor | 4.38, 3.98, 3.92 | 16.19, 6.43, 6.34 | 5.4, 5.0, 4.9 | 7.5, 6.8, 6.5 | 0.79, 0.09, 0.06 |
| 0.4 | 8.59, 8.45, 8.03 | 15.27, 15.53, 15.79 | 11.0, 10.9, 10.7 | 10.3, 10.1, 10.0 | 0.48, 0.24, 0.35 |
| **New, with the default of two shards** | 5.37, 5.37, 5.31 | 9.76, 10.29, 9.76 | 9.9, 9.9, 9.9 | 8.5, 8.4, 8.3 | 0.16, 0.18, 0.16 |
| Two shards, and windows of 5 ms | 6.00, 5.77, 5.70 | 10.94, 10.16, 10.09 | 9.6, 9.1, 9.2 | 7.9, 7.5, 7.5 | 0.86, 0.18, 0.16 |
| `--shards 1` | 5.54, 5.28, 5.54 | 10.68, 10.09, 11.08 | 8.1, 7.6, 8.0 | 8.4, 7.9, 8.3 | 0.38, 0.12, 0.59 |
| One shard, and windows of 5 ms | 5.96, 5.80, 5.73 | 10.81, 12.06, 13.43 | 7.4, 7.1, 7.0 | 7.5, 7.3, 7.0 | 0.36, 0.19, 0.09 |

The longer windows were set by `--set longest_send_window_micros=5000 --set send_window_budget_per_s=50000`. They save 0.5 to 0.8 cores and cost 0.4 ms at p50, which then misses its target of 5.5. So the window stays at 4 ms.

## Where the time goes now

These are the mean and the p99 of each stage in ms, in the third run of each.

| Stage | Two shards | One shard |
| --- | --- | --- |
| Until it is read, and handed to the core thread | 0.50, 0.6 and 0.15, 0.4 | The same |
| Until its slot closes | 0.28, 0.8 | 0.28, 0.8 |
| Merging | 0.28, 0.8 | 0.35, 0.8 |
| The ledger, with its queue | 0.45, 1.3 | 0.84, **4.6** |
| The sync | 0.72, **3.1** | 0.43, 1.7 |
| Agreement | 0.23, 1.7 | 0.38, 2.8 |
| The way back | 0.38, 1.5 | 0.55, 1.8 |

The bottleneck has moved, and differs. Two shards make four logs sync on one disk, and the syncs set their tail. One shard saves two cores, but its ledger takes about 165 ns for a request, which is all that a burst leaves it, and its queue sets the tail.
The default stays at two shards, as p99 comes first. The target of 7.5 cores needs one shard, and so a ledger that is a fifth faster. The I/O threads take 4.7 to 5.3 cores in both, four fifths of that in the kernel.

## Ten minutes with 80 million accounts

    target/release/clockwork bench --seconds 600 --json --keep-logs

This was one run of 3adb32b3 on the same kind of machine, with the seed 2618286451, between two runs of the floor. Release 0.4 was not run for as long.

| | p50, p99 and p99.9 in ms | Servers' cores | Stolen time |
| --- | --- | --- | --- |
| The floor before, for 8 s | 4.26, 7.71, 14.9 | 5.3 | 0.21 s |
| Clockwork | 5.6, 14.1, 28.6, and the slowest 92 | 10.3 | 24.4 s |
| The floor after | 3.94, 6.34, 7.0 | 4.9 | 0.08 s |

Nothing was refused or unknown. The 367 million answers of 16.6% of the accounts were checked, and all 80 million balances, and none was wrong. Memory stayed at 47 GB. These are the p99 of each 10 s, of which 29 are under 10 ms:

    12.5 12.5 9.8 11.6 46.4 15.1 9.5 9.2 11.7 9.6 10.3 16.9 13.4 9.8 10.1 12.1 13.0 13.0 16.6 14.7
    10.0 9.3 12.5 9.8 9.2 12.9 13.4 8.7 8.7 9.6 8.8 8.5 9.1 10.9 8.3 8.6 9.1 8.5 8.8 8.9
    10.6 9.8 9.0 9.6 9.5 10.7 11.9 10.9 10.1 10.4 8.9 34.1 9.2 9.3 11.9 14.7 14.6 9.0 8.5 10.3

The sync's stage had the longest tail, with a p99 of 5.1 ms and a p99.9 of 18.4, where the ledger's had 1.8 and 3.8. The spans with the least stolen time were among the best.

- The worst stretch, from 44 to 53 s, came just before two checkpoints ended. That may be chance.
- A replica fell silent and was evicted at 171 s and at 459 s, and each was back within about a second. The cause is unknown.
- The stalls at 419, 429, 439 and 521 s were not traced. The first three are just over 10 s apart.

## Kept aside

Two pieces of work are in the history, but not in the tree. 04778931 has transfers between accounts through every layer, with its own entry, `journal/decisions/transfers.md`, which lists what is untested. 6b3d386e lets a quiet shard fill only every fourth slot, and has yet to be timed on a real disk.
