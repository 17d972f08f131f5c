# What limits transfers between two shards?

**Answer.** The ledger's thread. On a quiet host two shards carry 100,000 transfers a second at a p99 of 14 ms and 150,000 at 27 ms, which meets the target of 40 ms. They end about 170,000 a second at most, so **the aim of 500,000 is missed**.
Decided on 2027-01-10, and it stands.

## The problem, and how we knew

[The first runs](transfers.md#speed) had a p99 of 73 to 1,156 ms at 100,000 a second, and never ended more than 98,000. Their host was busy, and nothing was profiled.
That host was most of the miss: on a quiet one, the same logic has a p99 of 24 to 25 ms.

## The floor

A transfer takes three commits in a row: the debit, the delivery and the settling. Its client then needs a fourth command for the answer, which can share the third commit. With about 3 ms for each, that is about 9 ms.

The example `transfer_speed` times each step in one ledger whose tables fit the caches. These are nanoseconds of its thread, in two runs of a release build on a busy machine. The digests of the answers are the same.

| | Debit | Deliver | A retry that is `in_transit` | Settle | The last retry | Forget |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 1,302, 1,324 | 454, 461 | 1,444, 1,533 | 447, 458 | 2,232, 2,296 | 132, 134 |
| With skimming | 1,264, 1,307 | 430, 438 | 666, 697 | 436, 454 | 804, 852 | 122, 128 |

A retry searches a block of 512 bytes of the idempotency table. It passed over plain authorizations quickly, but decoded every other stored response in full. It now skims those too.

The shard of the funding account pays two thirds of the transfers and receives a third. With no early retry that is 1.9 µs for each, and was 2.9 µs. So even with warm caches its thread could end only about 530,000 a second.

## What was tried

These are release builds with [the trial's switches](../data/transfer-speed/trial.patch) on a forerunner of c1844b6e, on a virtual machine with 32 cores of an AMD EPYC and under 1 s of stolen time in each run.
Each is `clockwork bench-transfers --rate RATE --seconds 5 --threads 8`, and kept every promise. All but the first row have skimming. All but the first two also have more frequent questions, which were then taken out again.

| Variant | p50 at 100,000, in ms | p99 | `in_transit` for each `ok` | `ok` a second of 250,000 | Of 500,000 |
| --- | --- | --- | --- | --- | --- |
| Before | 10.5, 10.9, 11.4 | 23.6, 24.4, 25.4 | 1.21 to 1.30 | 121,000 | |
| **Skimming** | | | | 160,000 | |
| Up to five times as many questions about debts | 9.8, 10.4, 10.5 | 22.0, 23.3, 24.0 | 1.12 to 1.23 | 142,000 | 151,000 |
| **A first rest of 6 ms instead of 4** | 11.6, 11.9 | 14.2, 14.8 | 1.00, 1.01 | | |
| Rests of up to 250 ms instead of 64 | | | | | 157,000 |
| Those, and each at least 1.5 times the last attempt's latency | 10.1, 10.7, 11.7 | 21.0, 21.8, 25.2 | 1.08 to 1.11 | 166,000 | 164,000 |
| Three times the courier's window | | | | 135,000 | 145,000 |
| The last two together | | | | | 164,000 |
| Those rests, and no second courier | | | | | 141,000 |

The two in bold were kept. Each figure of overload is one run, and like variants differ by up to 15%. In overload the p50 is 420 to 850 ms, and the rest of the transfers is refused.

- With a rest of 4 ms, up to a quarter of the retries came just before the settling, and then rested for 8 ms more. The 6 ms suit commits of about 3 ms. A slower disk brings the second rest back.
- Rests that follow the latency halve the retries in overload, but end only about a tenth more transfers, and double the p99 there. They also need the time of every attempt, a payment's too.
- One command forgets 8,192 receipts, and a courier asks every 50 slots. So one shard can take about 164,000 a second from another for long. Asking more often lifts that limit, but the ledgers are full before it.

## The result

These are release builds of 3774bc1d on a quiet machine of the same kind, with `--seconds 8` and four threads. Every run kept every promise.

| Offered a second | `ok` a second | p50, in ms | p99 | Longest |
| --- | --- | --- | --- | --- |
| 100,000 | All, in three runs | 11.2, 11.3, 11.5 | 13.7, 13.8, 14.2 | 31 |
| 150,000 | All | 12.4 | 27.4 | 36 |
| 200,000 | 170,000 | 205 | 522 | 599 |

## Wrong guesses

We blamed the courier's window, and the duplicates of the second courier. Neither switch gained anything.
We also tried the variants on a machine with a load of 120 to 170. All ended 41,000 to 61,000 a second, which told nothing.

## Where the bottleneck is now

At 350,000 a second all four ledger threads ran for about 7 s, which is nearly the whole load. They spend about 6 µs for each `ok`, three times the floor. Searches in the trees of debts and receipts lead the profile, with over 30%.
Those have tens of thousands of rows in overload, and no longer fit the caches. Early retries add to that.

To come near 500,000, keep the debts in arrays by slot, fetch their rows ahead as a batch does for accounts, give the debit and its retry a short way, and then ask more often. None of that changes a rule or a format.
More shards share the work too, but for that of the funding account.

A plain authorization takes the ledger 1,168.24 instructions with skimming, and 1,168.28 without, [counted as before](transfers.md#speed). The digest of the answers is the same.
