# How does a ledger lose half of its accounts while it serves, and how do routers follow?

**Answer.** Every entry names its shard's buckets. Foreign rows leave the state in the first entry after the cut, because every count is kept by bucket. Their memory goes back afterward, outside the log. Routers
hear of a split in their session's stream, and send `moved` requests on.
**Date:** 2027-01-08. **Status:** stands. It builds what [accounts-by-bucket.md](accounts-by-bucket.md) prepared.

The machine was a shared virtual one of 32 cores, at a load average of 70 to 360, and one binary's times varied twofold. So two builds ran at the same time on one core, and only their ratios count.
[The raw results](../data/splitting-a-ledger/results.md) have the commands.

## The problem

Both halves of a split begin with the parent's whole state. Each must refuse the other's accounts, and no hold may expire twice. Answers depend on shard-wide budgets, so all replicas of a half must free those at the same
position. But where a row lies differs between replicas, and an idle shard has no entries to pace a removal.

## How an entry tells the ledger

| Option | Result |
| --- | --- |
| The folder's label or the configuration | A child replays entries that were its parent's, so neither is right for a replay. |
| Only the first entry after the cut | Witnesses and joiners must agree on which is first, and epochs or whole splits can pass without an entry. Reasoned only. |
| **Every entry** | It takes 11 bytes, and 14 for each split in the log's history. No entry is special, and the log's layout stays. |

Stored answers are not rewritten. The entry's list of cuts says which shard ordered each slot, and so gives a retry its first position.

## How foreign rows go

| Option | Result |
| --- | --- |
| A cursor in the state, which each entry moves | This was the plan, and was not built. Each removal needs an undo record, and an idle shard thousands of empty entries. Until the end, both halves count the same rows, and a full shard stays full. |
| Loading the half afresh from a checkpoint | It stops the replica for seconds, or takes half as much memory again. Reasoned only. |
| **Counts by bucket, and tidying outside the state** | Six counts are kept for each bucket, so the split is six sums. What is left is invisible, and needs no agreement. |

Tidying strips the foreign accounts of holds and profiles, drops their segments of the table, moves what is left to the front of each array, and returns the rest a huge page at a time. It moves rows, so speculation pauses, and the next checkpoint waits.
Each entry takes one step, and spare time up to four more in a millisecond, or any number once the log is half full.

| The parent | The entry that narrows | Steps, and their time in all | An entry with one step: p50, p99, worst | Resident size | Accounts in a checkpoint |
| --- | --- | --- | --- | --- | --- |
| 20 million plain accounts | 0.10 ms | 2,883 in 0.11 s | 0.04, 0.09, 0.89 ms | 2.46 to 1.79 GB | 163 to 81 MB |
| 2 million with profiles of 600 bytes | 0.15 ms | 16,376 in 0.92 s | 0.05, 0.11, 0.90 ms | 1.96 to 1.24 GB | 15 to 7 MB |
| 4 million with a hold and a cap | 0.28 ms | 64,212 in 6.95 s | 0.06, 0.30, 0.76 ms | 2.33 to 1.91 GB | 276 to 139 MB |

The resident size includes the memory for IDs, which stays: that pool is fixed, and foreign IDs leave it only with the horizon. The tree of expiries is on the heap, whose free space is reused but not returned.

## What the check costs

These are the medians of 12 pairs against the ledger without it, with their ranges.

| Check | Even payments | Zipf payments | Openings |
| --- | --- | --- | --- |
| A branch for each command | +4.0% (2 to 5) | +3.2% (1 to 6) | +6.1% |
| One for each batch, with the two loops sharing a closure | +9.2% (3 to 12) | +12.7% (8 to 18) | +7.8% |
| **One for each batch, with a cold loop of its own** | +0.8% (−4 to 4) | +1.7% (−5 to 5) | +8.4% (6 to 16) |

The closure made the compiler copy each command. Before the last row we also stopped the benchmark from growing each entry's buffer, outside the timed part, so the first two rows may overstate their cost.
Openings pay for the counts. At first that was 25%, as we had guessed that 128 KiB would stay in the cache, and the accounts push it out. Filing 4,096 changes together overlaps those misses.

## Routers

A heartbeat has no room for a list of splits, and may be lost or overtaken. In the stream, the news arrives before any `moved` that depends on it, so `moved` need not name the child. The news also has the recruits,
whose sessions are therefore open before the cut. A router looks through results for `moved` only once it has heard of a split.

The plan counted every `moved` attempt as unanswered. That would turn the child's honest refusals, such as `id_conflict`, into `unknown`. So an attempt is in doubt only if the sequencer had framed it before, or an earlier one went unanswered.

One shard of 6 million accounts was split under 400,000 payments a second on 12 cores, with its files in memory. None of 7.33 million answers was wrong, refused or unknown. The longest took 34 ms. The p99 was 8.4 ms before,
14.7 ms during the copy and the split, and 7.8 ms afterward. A run at 1.5 million a second gave no result, as the machine ran out of memory. In it one of the parent's replicas was evicted 0.2 s after the split, and we did not learn why.

## Wrong guesses

- **Rewriting all profiles at once.** A split kills half of every part, and `disk_budget` allows only a quarter of `account_memory` for rewriting. Shards are split when they are full. So the loader now passes over foreign records,
  and each checkpoint rewrites at most a tenth.
- **A step of 15 to 30 ms** was blamed on a growing list of free places. It was `malloc`, which sorted ten thousand freed nodes of the tree in one call, because the benchmark did nothing else between steps. With an entry for each step it is gone.

## What was checked

`tests/ledger/splits_compared.rs` sends random commands of every kind through one ledger, and through up to six that are split at random points. Answers, counts and feeds must be the same. Each shard has a second replica, which tidies at random,
undoes entries and restarts from snapshots, and must keep the same digest. We broke the code in six ways: foreign holds expired, positions named the child, counts were not narrowed, authors were not recounted, and tidying ran
during a snapshot or under an undo record. This test caught five, and `splits.rs` the authors.

## What is left

- The count of holds for each author is not kept by bucket. A half that refills its memory for holds before it is tidy takes one pass over all holds, within one entry.
- A router's counts of each sender's IDs began at zero for a child. That was [a bug](../bugs/split-forgets-who-filled-the-memory-for-ids.md), and is fixed.
