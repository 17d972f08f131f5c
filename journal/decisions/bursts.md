# Bursts: a cost for each request, and a time limit on work

One caller could get live nodes evicted, and other gateways refused, with requests that are short to send and long to serve. Every
limit on requests now counts one cost, which includes the answer, and a node stops work after half a slot, even within an entry, to
exchange frames. In the audit's bursts and floods no epoch changes any more and nobody else is refused, and the longest wait of another gateway was 206 ms.

## The problem, and how we knew

An outside audit found three faults.

- **A frame was limited by its commands' bytes.** A read of a profile has 35 bytes and its answer 4,096, so one frame of 512 KiB could ask for
  61 MB of results. An entry was applied whole, on the thread that also sends frames, and the other nodes took the silence for a crash.
- **Resending fed the trouble.** Each new epoch logged the unanswered commands again, behind the copy of them that was still being applied for nobody.
- **Admission counted requests, and the sequencer counted bytes.** A flooder with long requests filled the sequencer while it was far below its fair
  share of admission, and the sequencer refused whoever came next. Invalid requests did that as well as valid ones, since only the ledger looked.

## The options

| To bound the work | For | Against |
| --- | --- | --- |
| Smaller frames | No new code | A bound in bytes says nothing of time. One read can have 100 expired holds to give back. |
| Heartbeats from another thread | A busy node never looks dead | Nor does a hung one. And its slots would stay open, which stops every shard. |
| Count work inside the ledger | Deterministic | Every slow path must remember to count, and the one that forgets is the next outage. |
| **Look at the clock between batches** | Holds whatever makes commands slow | The ledger must be able to stop within an entry. |

Only the last was built.

## The decision

**Cost** (`Request::cost`) is a request's bytes plus its longest answer, in units of one authorization. Admission, the sequencer's queue and frames all
count it. `protocol/src/ordering/in_flight.rs` derives both limits in one place, so that the fair one is never the larger. It also admits no more than the
frames carry in 150 ms. Whether a request is valid is defined once too (`Request::is_valid`), and is checked before admission.

**Time.** The driver gives `Node::advance` a function that says whether half a slot has passed. The protocol still has no clock of its own, and the
simulator's campaigns run out of time at random steps. These are the kinds of work on that thread:

| Work | Its bound |
| --- | --- |
| Applying a large entry, a backlog, or commands that expire many holds | The time limit, checked after every 64 commands |
| Logging a backlog of entries | The time limit, checked after each entry |
| Results | The frame's cost |
| Undo | At most 16 entries, each of which had one time limit's work. One that runs out of time waits for its commit. |
| Sweeping expired holds, and checkpoints | Small steps, as before. A checkpoint that falls due within an entry begins at its end. |
| Taking requests in, handing answers out, and queueing commands again | Only `lane_bytes`. Each is a copy in memory. |

**Resending.** If an epoch ends while a sequencer is still resending, it halves what it may have in flight, and answers open that window again. A single
failover resends at full speed, as before.

## What we measured

The audit's scripts ran with production timing, on a machine of 32 cores whose load average was between 20 and 160. "Before" is `54921b7`, run once.
"After" is a development build, and the worse of two runs.

| Another gateway's longest wait, during | Before | After |
| --- | --- | --- |
| 65,536 reads of 4 KiB profiles, 2 × 2 | 0.5 s, and 3 changes of epoch | Under 100 ms |
| A flood of such reads, 2 × 1 | Over 2 s, and 2 changes of epoch | 52 ms |
| The same on 8 connections | Not run | 206 ms |
| The same on 4 connections, with frames of 62 KiB (one run) | Not run | 137 ms |
| A flood of invalid requests of 4 KiB | 476 ms, 7 refusals, and 4 changes of epoch | 13 ms |
| A flood of short invalid requests | 43 ms | 10 ms |
| 100,000 colliding IDs, before [the hashes were keyed](keyed-hashes.md) (one run) | Minutes, by the audit | 0.9 s in all, and no change of epoch |

In a model where an epoch lasts a tenth of the time that its backlog takes, 1,000 of 10,000 requests were ever answered without the resend window, and all with it.

The ordinary path was timed on a quiet machine of 32 cores: 3 million authorizations a second for 8 s, with 2,000 gateways and 4 million accounts.
`602bb29` ran in turn with the same code plus this change. Its first run met a cold machine (p99 659 ms), and is left out of the table.

| | Before | After |
| --- | --- | --- |
| p99 latency, ms | 12.98, 12.39, 11.21 | 12.91, 11.14, 11.60, 11.80 |
| Cores of all nodes | 10.58, 10.42, 10.17 | 10.68, 10.59, 10.46, 10.54 |

Latency is the same. The nodes may take 1 to 2% more processor time, most of it in admission, but the ranges overlap.

## Wrong guesses, and what is left

A change to a hold first cost 2, by its bytes. In eight bursts of 250,000 holds another gateway then waited 76 to 437 ms. At a cost of 8 it waited 52 to 102 ms.

**The time limit keeps a node alive, but does not shorten the queue.** Commands that are much slower than their cost still delay those behind them, as the
colliding IDs did. The one such case that we know is a burst of reads just after many holds have expired: with 800,000 holds on a shard, another gateway waited
208 ms, and that grows with the number of holds. A bound would need expiry that takes constant time for each command.

A read of a profile costs 119 however short the ledger's profiles are, as admission does not know their size. With default frames, one node reads about
125,000 a second from each shard. Shares are still by connection, so a caller with many connections gets many shares.

## A mistake that the audit found

Counting in cost also changed the least queue at which quotas begin, from 8,192 requests to 8,192 units. Cost is only an upper bound, and a read of a statement
costs about 120. So with 200 ms of link delay for 3 s, light traffic of 10,000 requests a second had 7,188 refused, where there had been none. That floor now counts
requests again, at the mean cost of those lately answered. `light_traffic_with_costly_requests_is_not_refused_when_its_answers_are_merely_late` fails without this.

That repair went too far. In a flood of profile reads the floor became 975,000 units, more than admission holds, so no quota ever began. In a model of a shard at a tenth
of its usual speed, a modest caller beside 480 flooding connections waited 349 ms and had 1,196 of 4,000 requests refused, against 76 ms and none before. The floor is now
at most a quarter of the admission limit, which gives 114 ms and none. `a_flood_of_costly_requests_is_rationed_on_a_slow_shard` fails without that.

## Prior work

Counting one cost across resources follows DynamoDB's capacity units and Ethereum's gas. Stopping work by the clock is the task quota of Seastar's reactor.
The resend window is TCP's multiplicative decrease and slow start (Jacobson, 1988), which cured the same collapse by retransmission.
