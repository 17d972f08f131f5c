# How soon should a silent replica be given up?

**[cheap-epochs.md](cheap-epochs.md) has later results, and changes the timing of gateways.**

**Answer.** After 8 missed frames on a quiet host, and up to 50 on a busy one, but early only if everybody else misses it too and a standby has the log. Gateways move as early.
**Date:** 2027-01-08. **Status:** stands. It replaces [pauses.md](pauses.md) and the timeouts of [failover.md](failover.md).

[docs/internals/protocol.md](../../docs/internals/protocol.md#detecting-a-crash) has the rule. Unless we say otherwise, figures are from one shared and very busy machine, in milliseconds, and each is one run. Every check of the answers was clean.
[The raw lines](../data/fast-failover.md) have the commands.

## The problem

A killed replica cost the slowest request 102 to 121 ms at half the peak, and a pause of 40 ms cost 67 to 78. About 52 of that was the wait for 50 frames, and gateways waited 60. We wanted 30.

## A fixed count, or one that follows the jitter

Three clusters ran side by side for 20 minutes with no fault, at 2,000 requests a second. They shared three cores with each other and with test runs, on a host with a load of 50 to 140, where a sync took up to 0.9 s.

| Missed frames | New epochs | Evictions | p99 | p99.9 | Refused or unknown |
| --- | --- | --- | --- | --- | --- |
| 50, as before | 6 | 3 | 184 | 558 | 0 |
| 8 | 47 | 5 | 223 | Not answered | 2,797 unknown |
| **8 to 50, with a ready standby** | 17 | 5 | 190 | 579 | 0 |

A fixed 8 mostly sealed for a peer that was back before any witness was ready, so the shard stalled for nothing. We did not trace its unknowns. The chosen rule costs 4% at p99.9 on such a host, which one run cannot tell from noise.
It changes the count and asks for a standby at once, and we did not separate the two. Both fixed counts remain settings: `crash_after = 8` or `50`.
We have no figure for an hour on a quiet machine, nor for separate machines, for which `init` writes a guess of 16 ms.

The limit leaves out the longest eighth of recent silences. Otherwise one pause would make the next one cost 50 ms again.

## Where the time goes

| Step | Log in memory, 0.5 million a second | Real disk, 3 million a second, on a quiet machine |
| --- | --- | --- |
| Silence, until the standbys are called | 4 to 5, by design | The same, or more with jitter |
| The standby's first fetch | 0.4 | 0.2 to 1.2, and once 25 |
| Silence, until the seal | 9 | Not measured |
| From the seal to the proposal | 0.2 | 0.6 to 1.1 |
| The swap, with the voters' two syncs | 1.2 | 2.8 to 7.4 |
| The witness learns of its epoch | 0.9 | 1.6 to 2.6 |
| A rejoin, from its seal until both have begun | 4.7 | 12 to 24 |

## What each change gained

| Change | Before | After |
| --- | --- | --- |
| Standbys dial in advance, and one stream takes all calls that it can | A first fetch took 5.6 to 9.2, and each of six streams shook hands in turn | 0.2 to 1.2, as above |
| Standbys that miss the same members count toward a majority | Two of three: 26 from the seal to the proposal | That wait of 25 is gone |
| Members seal for a joiner that is within 4 ms | One rejoin missed its admission, stalled the shard for 38, and took 236 | 28, 28, 16 and 79, with the log in memory |
| A joiner that alone keeps stalling waits up to 5 s | A starved replica ended more than five epochs in 2 s, in the simulator | It stays out, as it did before |
| Time as a member works off the back-off | It doubled at each eviction within 10 s | Eight evictions, a second apart, each end within 100 ms in the simulator |

We did not time the gateways' change alone. They ping after half of their limit, which is twice the usual silence and at least 12 ms. They move only to a standby that has answered a ping, and do not wait for its send window.

## Results

The slowest request, in each run. These had one shard, twelve cores with the load, and the log in memory. They refused nothing.

| Million a second | Kill | Freeze | Pause of 40 ms | Drain | Two of three frozen |
| --- | --- | --- | --- | --- | --- |
| 0.5 | 19 | 20 | 19, 26, 42 | Not run | 30 |
| 1.5 | 47, 61 | 36, 42 | 38, 86 | 29 | Not run |

At 1.5 million the paused replica was back 79 and 130 ms after it woke.

**At the peak the target was missed by far.** On a quiet machine of 32 cores with its own disk, 2 shards and the feed on, the survivors had no capacity to spare. After a replica set went, even by a drain, requests waited 200 to 1,000 ms,
and most runs refused some: up to 900,000, and 1.4 million when two of three went. A fixed count of 50 refused in one run of three. With four routers on their own, a freeze cost 58 ms and refused nothing. Those runs came before a node had twice the I/O threads.
With those threads and the final build, the same machine gave:

| Fault at the peak | Slowest request | Refused |
| --- | --- | --- |
| Kill | 87 and 94, against 293 with a fixed count of 50 | 0 |
| Freeze | 62 and 223, and 70 at half the rate | 0 |
| Drain | 118 | 0 |
| Two of three frozen | 91 | 0 |
| **Pause of 40 ms** | **678 and 894** | **0.76 and 1.06 million** |

A drain detects nothing and costs as much as a kill, so the move of the gateways and the backlog are now the larger part.

## The collapse after a rejoin

In the two pauses above, the eviction cost 77 and 79. The collapse began 200 to 300 ms later, when the replicas rejoined. An earlier build with `crash_after = 50` waited that pause out at 218 ms and refused nothing.

One shard at 1.5 million showed it too: for 400 ms it answered 299,000 a second, which is one full entry in each 100 ms. A trace of every slot showed prompt commits, no throttle, and a ledger that fell behind. **The cause was retries.**
A new epoch frames every unanswered request again, even those that are committed and only wait to be applied. And the new [table of IDs](id-table.md) had made a retry cost 2 to 3 µs, since it decoded a whole block, three times over.
So a rejoin multiplied whatever backlog the eviction had left.

Now a member applies its backlog before it seals for a joiner, for up to 1 s. The scenario `rejoin-doubles-the-backlog` fails without that. A retry also searches its block twice in place of three times. We measured the two together:

| Four alternating runs at 1.5 million, with a load of 170 to 270 on the host | Slowest request | Refused | Back after |
| --- | --- | --- | --- |
| Before | 269, 1,175, 133, 231 | 0, 1.02 million, 0, 0 | 165, 730, 196, 359 |
| After | 180, 355, 176, 161 | 0 | 80, 243, 370, 553 |

The run with 355 had 351 before its pause. Four runs with one collapse prove little by themselves, and **the peak has not been measured again.** A busy shard's replica now returns later, while the witness keeps the second copy.

A retry then still took 1,670 ns against 140 for a new payment, in the dev build of the ledger's `ledger_speed` example (`--millions 1 --slots 200 --id-gib 1`). Skipping the block's other payments, in place of decoding them, brought it to 570 and 710.
With that too, two more pairs of runs gave 34 and 106, against 138 and 297 before. Two further pairs show nothing: the host was so busy that both new runs waited 600 ms before their pause, and reached 774 and 859 against 513 and 465. None of the eight refused anything.

## Wrong guesses

- **We blamed the collapse on the gateways' return, their wait before repeats, or the joiner's throttle.** The simulator could not show it, as it charges no time for a retry.
- **We first trusted one node's ears.** A node that went deaf to two peers, 4 ms apart, then evicted a healthy one. Now all others must miss the same nodes, and a bad link takes the old 50 frames.
- **We thought that a quick eviction helps with a starved replica.** It got that replica out before it was found slow, so it was tried again every few hundred milliseconds.
- **We thought that repeating a request early is free.** A request that the standby refuses must end as `unknown` while the paused node still has it. The simulator's calm profile caught that, and such a request now waits up to 60 ms for the other refusal.
- **A set of missed nodes did not fit a heartbeat** at the least MTU. It is now 16 bits, by rank among the members.

## Not built

- **Answering what the last epoch committed, without framing it again.** It would make every change of epoch cheap under a backlog, but it changes Rule 7.
- **Promises in advance.** Asking the voters for them during the seal would save one sync, which is about half of the swap.
- **The new configuration in the first frame.** It would save the witness's read. Both are small beside the backlog of a busy survivor.
- **A witness that always follows the log.** It would add half to the logs' bytes, and the standby is usually ready before the count ends.

## `give_up_silent_replicas` is gone

That setting let time end a copy, for tests only. Its two tests now have an operator give the replica up. Simulator seed 10088224 failed under it, and we never found out why.

## A test that demanded an eviction

`pause_40_ms_refuses_nothing` paused a replica for 40 ms again and again until it was evicted, and once waited in vain. Most likely the first pauses did not evict, and the limit then learned to wait them out, as it is meant to.
No document promises that eviction. The scenario now makes each pause 5 ms longer than the last, up to 100 ms, and still demands four evictions and no refusal.
