# Why does a ledger that is behind stand idle?

**Answer.** Between two loans it waited for the core thread's whole iteration. It now leaves again as soon as it is back. With one shard, that takes 2 to 3 ms off p99 at the peak, and costs no cores.
**Date:** 2027-01-10. **Status:** stands. It builds on [core-thread.md](core-thread.md).

## The problem

One shard saves two cores, but its ledger's queue had a p99 of 4.6 ms. A burst of 6 million a second leaves 167 ns for a request, and the ledger takes about 165. So any pause between two loans becomes a backlog, in every slot of the burst.
The core thread took the ledger back after all its other inputs, and lent it again at the end of its next advance. By then it had decrypted frames, and merged and logged the next entry.

## The options

    clockwork bench --rate 3M --seconds 8 --accounts 20M --history-share 0.01 --shards 1

These ran once each, with fresh seeds, on a quiet virtual AMD EPYC with 32 cores. The switches are in ddb12b74, and 9967e141 removes them. Every check was clean.

| Option | p50 and p99, ms | The ledger's stage at p99 | Servers' cores |
| --- | --- | --- | --- |
| Do nothing. | 5.47, 11.5 | 4.6 | 7.8 |
| A loan takes up to 600 KiB of entries, in place of 96. | 5.37, 10.2 | 3.6 | 7.7 |
| **Lend again at once.** | 5.24, 9.4 | 2.6 | 7.6 |
| That, and in a burst both threads spin in place of sleeping. | 5.41, 9.8 | 2.3 | 7.9 |

Two more pairs had the same seed, and [trials.patch](../data/one-machine/trials.patch). On a quiet host p99 fell from 12.7 to 9.6 ms, and the stage from 4.6 to 2.6, on 7.9 cores against 8.2.
With 18 and 15 s stolen, it fell from 42 to 21. Longer loans on top of that gave 59, with 36 s stolen, so we do not know whether they add anything. They delay the first results of a loan, and were not kept.
Two shards were compared only with 30 s stolen, and showed no difference. Their ledgers are seldom behind.

We did not build a ledger that stays on its thread and is sent more entries. Pledges, the feed's trails and the check of results all read the ledger itself, so each would need a channel of its own.

## The rule

Only a calm epoch lends again at once, and not while a checkpoint is hurried. The duties of a tick are done first, so a backlog cannot starve the feed.
The simulator runs that decision. The real driver also looks for the ledger before its other inputs, and sends the new loan ahead of other actions, which the simulator does not do.

## What is left

[With 80 million accounts](../runs/where-the-time-goes-on-one-machine.md#what-stands-in-the-way) the ledger itself is too slow for the bursts, so the default stays at two shards. A snapshot's steps still run between loans, on the core thread.
