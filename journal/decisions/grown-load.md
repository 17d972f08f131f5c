# Why did opening accounts evict healthy replicas, and why does it take 30 s?

**Answer.** A bulk load waits for its answers, so it is never refused, and only refusals showed an overload. A member is now slow only if it fails under a load that the shard has carried promptly before.
The opening is no faster: the ledger is its limit, at about 570 ns for an account, and **the target of 10 s is missed.**

**Date.** 2027-01-08. **Status.** It stands. It extends [overload-evictions.md](overload-evictions.md), and replaces [the extra patience for a full link](../bugs/bulk-load-looks-slow.md).

## The problem

The load tool keeps 131,072 openings in flight, which at 2.7 million a second is a queue of 48 ms. A queue gathers before the slowest stage of the slower replica, however small the difference is. The other replica
then has no backlog, and waits far longer than the 12 ms that make a member late. [One opening](whole-cluster-speed.md#at-full-size) evicted both replicas of a shard in turn.

## The options

Only the last was built.

| Excuse a late member | Why not |
| --- | --- |
| While the judge is busy too | At the peak it always is, so a sick disk would stay for good. |
| While the queue is longer than some number | No one number suits both a large machine and 100 small ones. |
| While the load is above its recent mean | The mean catches up with a bulk load within seconds. |
| **While the load is above what it was when answers were last prompt** | Chosen. |

The load is what the log takes, so it includes other sequencers' requests. *Prompt* means a mean of under 8 ms at the sequencer, and two round trips more between sites. A load of under 4 KiB a slot excuses nobody, as
a disk does the same work for less. The price is that a member stays if it becomes slow just as a heavy load begins, or if its shard was never prompt.

A shard that refuses may now also answer a fifth less than before, in place of a ninth. The goodput of 84% that we once measured would otherwise have counted against a member.

Without the rule, `bulk-load-that-waits-looks-slow.txt` evicts a replica. With it, 17 openings of 10 to 80 million accounts on 32 cores evicted nobody. That proves little, as the fault was rare before.

The rule made the extra 48 ms for a full link needless: its scenario passes without them. We tried five narrower links, of 4 to 12 MB/s, to find a case that needs them. The three widest pass either way, and
those of 4 and 6 MB/s change the epoch even with them. We did not find out why.

## A sweep that never ended

On 99 small machines one shard got 120,000 requests for 16,000 accounts. The tool's window grew by one for each decision and shrank by one for each failure, so a queue that outlasted the deadline was sent again
and again. It now halves on a failure, and when a round takes over 250 ms. Only a model in a unit test has shown that. `import` already [follows the delay](fast-import.md).

## Where the time goes

    python3 journal/data/steady-peak/opening.py target/release/clockwork 5 --accounts 50M --set id_memory=7GiB

| Two shards on 32 cores, at 3.0 million a second ([raw lines](../data/steady-peak/runs.txt)) | Nanoseconds for an account |
| --- | --- |
| The ledger's thread, on each replica | 570 |
| Of that: finding the row, inserting it and growing the table | 210 |
| The feed and checkpoints, on each replica | 420 |
| The core thread, on each replica | 340 |
| The router | 630 |

Ten seconds would need 250 ns on every stage that has one thread. We first blamed the feed, whose one thread was nearly full, and the disk, which takes 900 MB/s. But with the feed on three threads and
without its syncs, 80 million accounts took 31.5 s against 29.8 s on another machine. The ledger's profile is flat, with no line above 9%, so we left it alone.
What remains is more shards, or a ledger that applies its buckets on several threads.

## Goodput under overload

| Machine | Offered a second | Decided | Evictions |
| --- | --- | --- | --- |
| 12 busy cores, one shard | 3.5 million, then 9 | 3.49 million, then 3.84 | 0 |
| 32 cores on a busy host, two shards | 5 million, then 15 | 3.50 million, then 3.71 | 0 |

Goodput does not fall where routers have cores of their own. These are single runs of 3 and 5 s, and **the load tool fell seconds behind at the higher rate,** so the true overload was nearer twice the capacity than three times.
The run with two cores for each replica, which gave 84%, was not repeated.
