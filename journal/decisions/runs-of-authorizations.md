# Why is the ledger twice as slow in a cluster, and what is the remedy?

**Answer.** On a busy machine its time goes with its instructions, and not with its cache misses. So one thread still decides, with fewer instructions: authorizations that follow each other are decided as a *run*, in three small loops.
No rule, format or answer changed. Another thread for the hashes gains too little, and a ledger in parts costs a third more CPU and fails on a hot account.
**Date:** 2027-01-10. **Status:** stands. It builds on [accounts-by-bucket.md](accounts-by-bucket.md), and replaces the threshold for a loan in [core-thread.md](core-thread.md).

## The problem

`ledger_speed` took about 100 ns for a request, and the ledger in a cluster 210 to 260. The load has bursts of 6 million a second, which leave one thread 167 ns. So the peak needed a second shard, which costs two cores and the wait for the slower one.

## Why it was slower

We expected cold caches, data that another core had written, page faults and small batches. But the benchmark, which has none of those, took 200 to 250 ns too, once we ran it on a machine whose cores were all busy and gave it the load's 2% of retries.
The virtual machine has no hardware counters, so we cannot count misses. We take the cause to be that a virtual core shares its physical one: the samples lay evenly over the instructions, and even the benchmark's `pow` took about 35 ns.

*The busy machine* below is a virtual Intel Xeon with 32 cores, at a load average of 80 to 130. Builds ran side by side on it, so only the figures of one row can be compared. [The raw results](../data/runs-of-authorizations/results.txt) have the commands.

| Part of a request, before | ns on the busy machine |
| --- | --- |
| The loop that decides, with its undo records, running sum, page and index | 110 |
| Finding the row | 30 |
| Decoding, and fetching the ID's line | 23 |
| Retries, each of which read its page twice | 20 |
| Both hashes | 9 |
| The digest of the results | 2 to 3 |
| The trail | It is a reference to the entry, and did not show. |

The running sum's check also called an array's `map`, which the compiler had not inlined. That alone took 7 ns.

A cluster on that machine, with one shard at 1.5 million a second, showed the same parts: 268 ns on the ledger's thread, of which the deciding loop had 147. The kernel, with its page faults and wake-ups, had 7.

## The options

| Option | Result on the busy machine |
| --- | --- |
| Do nothing. | Two shards. |
| A second thread hashes each entry ahead, and takes the digests. | 144 ns became 142, and with even access 130 became 121. The hashes must then be read from another core, and the thread must be woken in every slot. |
| Two or three parts that follow the log at their own pace | The slowest part took 104 to 116 ns, or 84 to 86, where one took 159. All together took 206 to 218, or 237 to 241. With one account taking half, the slowest took 122 to 126, or 115 to 121, where one took 135. |
| **One thread with fewer instructions** | 241 ns became 142. |

Both trials were made on top of the runs, and are in [trials.patch](../data/runs-of-authorizations/trials.patch), which applies to the commit that added it. The parts share no budgets and are never put to sleep, which flatters them.
They do stay under 130 ns. But they would change the rules and the checkpoints, take back half of the CPU that the runs have saved, and gain a tenth when one account is hot. Shards already divide a ledger for those who need more than one thread.

## What each change gains

These are ns for the load's usual traffic, and for one in which a tenth are reads, retries and reversals. Each row compares a build with the one before it. Every build printed the same digest of its answers.

| Change | Usual | With that tenth |
| --- | --- | --- |
| A run in one loop, and the check inlined | 251 to 200 | 400 to 350 |
| Three small loops. All of a batch's IDs are searched for at once, their pages are prefetched, and a retry reads its page once. | 197 to 163 | 349 to 316 |
| An ID's line is prefetched as it is worked out, and not read in a burst. | 144 to 137 | 239 to 230 |
| That, a reversal that searches once instead of four times, and shorter loops for finding rows | 168 to 149 | 305 to 238 |
| Runs take annotated authorizations and accounts with controls. | 148 to 142, which is noise | 237 to 230 |

The last change is for other traffic. Authorizations that name a currency went from 367 ns at the start to 212, and those under a daily cap from 371 to 261. Before it, runs had made the latter a tenth slower. With a hold on every account, 243 became 151.
That change first left the short way one copy for both kinds, and an opening took 2 to 17% longer than at the start. With a copy for each kind again, it takes 2 to 4% longer.

A batch searches before any of its commands is decided, so the table keeps 4 KiB of bits for the keys that have been added since. No memory was added for an account or an ID.
Where a run ends depends on the table's layout, which differs between replicas. So a run must leave exactly what single commands leave, and a test compares the two through forgetting, undoing and snapshots.

In that cluster, 268 ns became 204, in one run each. So a cluster gains less than the benchmark. Its entries were half as large, and the profile may include some of the final audit. Its samples also show waits that the benchmark lacks,
for commands that another core has written and for the undo records of each entry, at about 5 ns each.

## Lending sooner

The ledger was lent for 60 KiB of commands, and now is for 16. In trials on 0.4 with one sync for an answer, lending every entry took 1.4 to 1.8 ms off p99, for 0.6 cores. It gained nothing until other queues were shortened too.

## What failed, and wrong guesses

- **One loop for the whole run** should have taken 200 instructions, and took about 380. It had some thirty live values, and the compiler kept them on the stack.
- Prefetching the rows within the loop that works out their addresses, and searching for IDs before accounts, changed nothing.
- Reading the directory's signposts ahead gained nothing at 20 million accounts, and is gone.
- We thought that a batch must search again once a table had gained a level. Taking that out failed no test, and rightly so, as a key in the older level is found too. It is gone.
- The first short way for a retry returned the previous answer's payload. The comparison with the released rules caught it.

## What is left

- **No quiet machine has measured this yet,** and nothing has at the peak or with 80 million accounts. So the aim of 130 ns in a cluster is not shown, and `bench` keeps its two shards.
  `journal/data/runs-of-authorizations/measure speed profile "--shards 1" "--shards 2"` is meant to settle that. If one shard wins, change `Layout::shards_for`. `init` sizes by packets and memory, and needs no change.
- A tenth of reads, retries and reversals still costs 60% more, as each ends a run, and a reversal goes the general way.
- A snapshot's steps still run on the core thread, and the ledger stands idle between two loans. Neither was changed or timed apart. [The idle time was cut later.](lending-again.md)
