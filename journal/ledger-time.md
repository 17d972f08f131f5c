# Ledger time after an outage

A node that learned of its epoch a minute late decided requests at the time before that minute ([bugs.md](bugs.md)). Rule 5 forbids the easy
answer, which is to believe the local wall clock.

| Option | |
| --- | --- |
| Seal at once when time is behind, instead of after 50 slots. | Reasoned only. The first slot already takes the whole backlog. |
| Have the proposer count the time since it proposed. | Reasoned only. It does nothing for the other members, nor for a suspended machine. |
| Close no slot while the local wall clock says that time is behind. | Reasoned only. One wrong clock would stop the cluster for good. |
| Begin the epoch at the time that most clocks agree on when it is adopted. | Kept. It is the proposer's own arithmetic, done again, and needs no second epoch. But after a pause the readings in a node's sockets are as old as the record. |
| Let one clock raise a doubt, which only a fresh reading of the arbiter's settles. | Kept, for the rest. A wrong clock costs one call's wait, and then two calls a second. |

The first version of the doubt failed 1 of 200 seeds of `long-outage`. Three nodes were suspended, the first to wake heard the arbiter agree with
it, and was outvoted by what its two peers had said before the outage. So a doubt that the arbiter shares now stands for twice `crash_after`.
Then 1,500 seeds passed, as did the audit's two stories.

What is left: while the arbiter is down no epoch can change, so machines that wake from a suspension then serve at the old time. We prefer that
to stopping whenever a time server steps all clocks during an outage of the arbiter.

## A partition that spreads slowly

On separate machines a partition took 0.8 s to reach them all. The two replicas that were about to lose the arbiter first evicted part of the third,
and those shards then had no copy. Each of those evictions was right on what could be known: nothing tells a majority that it will be cut off next.
Waiting longer before an eviction is what `crash_after` already sets, and an evicted copy cannot take over, as it lacks answers. So we changed
nothing, and docs/guarantees.md lists it as more than f failures.
