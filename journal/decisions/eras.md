# What one rule keeps the order across shards through any pause?

**Answer.** A jump of the slots is an era that the voters decide, and a member answers under a lease on its era. One that has had a break and has no lease waits.
Decided on 2027-01-10. It is modelled, and **not built**. Until it is, [the mark](slot-mark.md) stands.

## The problem, and how we knew

A cold start jumps about 10 s, and a paused shard must notice that it may have missed this. Each patch has closed one way of not noticing:
[ignoring the mark](../bugs/paused-shard-reuses-slots.md), [a peer's stale word](../bugs/waker-vouches-for-a-stale-slot-clock.md), [guesses that do not meet](../bugs/shards-that-wake-together-answer-out-of-order.md)
and [a long `crash_after`](../bugs/pause-within-crash-after-hides-a-cold-start.md). [A waker that can ask nobody](../bugs/paused-shard-wakes-with-nobody-to-ask.md) still goes on after 500 ms.

## The options

| Option | Verdict |
| --- | --- |
| Do nothing more | One wrong order remains. Safety rests on every path of a datagram showing its age. |
| Keep the mark, and let a waker wait without a limit | The model `cold_starts` holds for it, and it is a small change. It costs the same availability as the lease, and keeps the guesses and their listening. |
| A lease for every slot | It is exact, but every shard of several would stop seconds after the voters did. |
| A lease, and a waker that can ask nobody serves on with an alarm | The model breaks the order at once. |
| **A lease, which only a member that has had a break needs** | A shard that runs goes on through an outage of the voters, as today. |

## The rule

- The voters keep the number of the era, where its slots begin, and when it may first be used. A cold start that meets no member decides a new one. Shards that start before it is used share it, so they need not hear each other.
- A new era is used one lease after it was decided.
- Each reply renews the lease, counted from when the member asked.
- A *break* is a long gap between two readings of the lease's clock, which a member reads before it closes each slot. Only a reply whose lease still runs mends it.
- A member closes a slot if its lease runs, or if it has had no break.

## What the model shows

`testing/sim/src/bin/model/eras.rs` has two shards, whose iterations and failed calls come in any order, so every pause and every late reply is among them. The promise excuses only a member that has had no break and whose last call has failed, which is the stated exception for partitions.
It holds in all 1.6 million states of two cold starts in nine ticks (`cargo xtask model`). We first asked for three starts in twelve ticks, and gave up after 100 s on a busy host.

Four mutants break the order: a lease that counts from the reply, an era that is used at once, a waker that serves on, and a lease that only just outlasts the longest gap.
The last is the one to remember. A member can be paused just short of a break when its renewal is nearly due. So the lease must be as long as that gap and the time between renewals together.

The model has exact clocks, one process for each shard, and replies that take one tick. It does not cover drift, several replicas, or how the slots of an era are steered.

## The price

- With several shards, one that wakes from a pause and reaches no quorum of the voters refuses until it does. We looked for a way round that. Hearing a running member does as well as a reply, if it passes on what is left of its own lease. A whole cluster that wakes without voters would have to hear every member of every shard, which only small clusters do.
- A cold start that meets no member waits one lease. Members call the voters once a second, so that is at least 1.25 s in place of 0.3 s. With over 32 shards they call less often, and it grows with that.
- The voters' records and replies change, so it needs a new version. Until that is in use, the mark must stay beside it.
