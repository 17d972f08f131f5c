# How do requests get from the socket to the log without being handled one by one?

**Answer.** The thread that serves a gateway packs requests by shard into *parcels*, and keeps their origins. The core thread copies runs of bytes in both directions. By the profile the path fell from 580 to 500 ns
for an authorization, which is far from the 130 that we aimed at. What is left is paid mostly by the slot and by the message, and not by the request.
**Date:** 2027-01-08. **Status:** stands.

All figures are from 12 cores of one shared and very busy machine, at 1.5 million authorizations a second. Latencies there mean little. [The raw results](../data/parcels.md) have the commands.

## The problem

A request was decoded three times on its I/O thread, hashed to its shard twice, encoded for the core, and there decoded and encoded again. Its result was decoded by the sequencer and by the forwarder, encoded for the I/O thread, and there decoded and
encoded once more. Each message also changed a shared counter for every shard that it touched, and the core reviewed every shard's quota in every iteration.

## The design

- `admission.rs` reads a request once after the message has been checked, and `packer.rs` appends it to its shard's parcel. Eight bytes stay behind: its tag, connection, group and cost.
- The tickets of a parcel are consecutive. The core can thus cut a parcel anywhere, and answer the parts apart. It does so to fill a batch exactly, and to part reads from payments when the feed is full. A replica that has given accounts to another
  shard could have their requests sent on in the same way, since the I/O thread itself remembers which shard's limit was charged.
- A thread judges a parcel's requests by a copy of the in-flight limit, and settles once. The threads together can pass the limit by one parcel each, which is at most 512 or a 32nd of the limit, and one request.
- While the memory for IDs is crowded, a holder with room for a whole parcel is judged once for that parcel.
- The core reviews at most 32 quotas in half a millisecond.

## What each change gained

| Change | Before | After |
| --- | --- | --- |
| Parcels, one shard: user cores of all nodes, three runs | 2.26, 2.13, 2.28 | 2.10, 2.03, 1.98 |
| Parcels, two shards | 3.03, 2.91, 3.11 | 2.90, 2.85, 2.93 |
| Plain answers kept in registers: ns in that function | 56 | 17 and 18 |
| Plain requests kept in registers: ns in admission | 64 | 33 and 45 |
| Sets of replicas kept in registers: ns in `filter` | 21 | 16 and 16 |

The last three rows are single profiles. The prefetching of connections was added between them, and has a part in the gain of admission. We did not measure the quotas' turns or the crowded case.

The whole path, sorted by symbol from one profile of each build:

| ns for an authorization, both replicas | Before | After |
| --- | --- | --- |
| I/O threads, without the kernel, the cipher and the sockets | 271 | 187 |
| Core threads, without those, the ledger and the log | 226 | 201 |
| Copies and allocations, of whatever cause | 83 | 111 |

The later build also has a new ledger, table of IDs and log, whose copies count in the last row.

## Options that we did not build

- **Each parcel as a batch of its own** would save one copy. But a router with several threads and many shards would send batches of a few requests, each with its own header and reply.
- **Separate parcels for reads** would spare the core from ever opening one. A read could then overtake the payment before it in the same message.
- **Hashing a message's accounts in vector registers** could save at most the 10 ns that finding a shard takes, and a message has only six requests.

## Wrong guesses

- We expected most of the gain from the core's work on single requests. In the profile it was only 52 ns.
- The first version passed answers through iterator adapters. That cost 56 ns for each, because a structure that is written in parts and then copied whole stalls the processor. Three such copies took 72% of that function's time.
- We expected a further shard to become nearly free. It still costs 0.7 to 0.8 cores. A trace of one core thread shows why: in each slot it makes 9 iterations, sleeps 3.5 times, sends 4 datagrams and wakes the log's thread, however few requests there are.
  A cluster on one machine should therefore have as few shards as its ledgers need.

## What is left

The report and the membership are worked out again in every iteration, which took 6% of a core thread. They could wait for a tick or for news. On the I/O threads, about a third of the path is spent waiting for the memory of connections.
