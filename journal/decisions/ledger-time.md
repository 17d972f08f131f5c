# Ledger time

This decision was replaced on 2027-01-10 by [slots that tell no date](slots-and-the-calendar.md). It still describes a cluster of version 16.

One machine's monotonic clock could carry ledger time days ahead, for good. Now every slot that is proposed, closed or confirmed must be within 5 s of
what most wall clocks, and at least two, were heard to say, and slot clocks are steered to the median. The price is that a lone replica needs the
arbiter all the time, and that service waits when most clocks are set back.

## The problem

An outside audit preloaded a library that made one node's monotonic clock jump by eight days, or run 8% fast, which is what chrony may do. Three things let
it through. Slot clocks followed the fastest member, without limit in an epoch's first second. Other machines' wall clocks were kept as offsets from the
local monotonic clock, so they jumped with it. And nothing was checked between two epochs. The simulator missed it because it injected errors only
after the steering, and its judge allowed for whatever had been injected.

## Options

| Option | |
| --- | --- |
| Compare the monotonic clock with the local wall clock. | Reasoned only. On Linux both come from one clock source, and go wrong together. |
| Keep following the fastest, but always slowly. | Reasoned only. It does nothing for a lone survivor, and a drift still wins in the end. |
| Steer only by wall clocks. | Reasoned only. They differ by tens of milliseconds, and slots must agree to two. |
| Limit slots by readings as heard, and steer by estimates. | Kept. Safety then depends on no local clock, so steering is free to step either way. |
| Have every node ask the arbiter all the time. | Reasoned only. A call in flight would delay each failover's first read. It is asked only while the replicas' clocks are too few or disagree. |

## The decision

`protocol/src/clock` holds the evidence and the steering, and knows nothing of epochs. The slot clock is no longer set by each epoch. That removed the
free steps of an epoch's first second, the allowance for later ones, the joiner's slow clock, the guard against leapfrogging, and the change of epoch for
time that is behind. One reason to change epoch is new: a slot clock that was set back behind slots that it had closed.

The rule is about time, which the model checker leaves out, so the simulator holds it. Its judge records the readings that each process is given, and
checks every proposal, closed slot and confirmation against them. It checks the two machines but not the majority, which depends on whom a node counts as
alive; unit tests hold that. `CarryReadingsForward` plants the old mistake.

With the audit's library on real processes, one run each on a busy machine, ledger time led the true time by:

| Fault | Before (`54921b7`) | Now |
| --- | --- | --- |
| A lone survivor's clocks jump eight days. | 691,200 s | 0.00 s |
| The same just after a rejoin, or in a settled epoch. | Not run again | 0.00 s |
| A single replica's clocks run 8.3% fast for a minute. | 5.0 s, and growing | 0.31 to 0.35 s throughout |
| One of two replicas' clocks do. | At most 0.00 s, in epoch 6 | At most 0.02 s, in epoch 1 and in epoch 3 |

10,000 seeds of the simulator passed, 6,000 of them on the final code, as did 300 of `bad-clock`.

## What failed

The first version let a node that had just restarted propose an epoch by its own wall clock, if the arbiter's reply came between two slots. The judge
found it in one of 1,000 seeds, as a lead of 311 ms. A node that hears no member now takes the wall clocks' time before every decision.

It also trusted the first round trip to a peer. In a seed of `long-outage` that spanned the pause, so three nodes each took the others' readings to be 100 ms
old, and stepped past each other by 256 ms. Nothing is now added for a reading's way until round trips have been measured for a quarter of a second.

Every reading of the arbiter's was at first taken to be up to a second old, as etcd's are. A single replica that ran 8.3% fast then led by 1.35 s. Now only
a whole second is taken to be rounded.

What is left: a lone survivor's fast clock leads by four times its gain per second, and under etcd by up to a second more. One that gains over about 60% would
keep being set back, and serve only in between. Two clocks that are ahead together still move ledger time. Service then stops when they are set right, where it
used to go on at the wrong time.

Prior work: NTP also treats a reading as an interval as wide as its round trip, and follows a majority (Marzullo). CockroachDB stops a node whose clock is far
from most others.

## Ledger time after an outage

A node that learned of its epoch a minute late decided requests at the time before that minute ([bugs.md](../bugs/early-bugs.md)). Rule 5 forbids the easy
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

Since then the slot clock steps forward within an epoch, so machines that wake from a suspension no longer need the arbiter to catch up, if they hear each other.

## A partition that spreads slowly

On separate machines a partition took 0.8 s to reach them all. The two replicas that were about to lose the arbiter first evicted part of the third,
and those shards then had no copy. Each of those evictions was right on what could be known: nothing tells a majority that it will be cut off next.
Waiting longer before an eviction is what `crash_after` already sets, and an evicted copy cannot take over, as it lacks answers. So we changed
nothing, and docs/concepts/guarantees.md lists it as more than f failures.

## Later: machines, and leaps

A majority of clocks proved too little. [One machine could count twice](../bugs/one-machines-clock-counts-twice.md), and [two wrong clocks outvoted a right one](../bugs/two-clocks-carry-ledger-time-ahead.md).
Rule 5 now counts clocks by machine, and a leap takes every clock that is not behind the ledger. The model has no wall clocks, so the simulator's scenarios `rule-5-*` are what checks it.
