# Witnesses kept changing after a zone was lost

Severity: stall. Status: fixed in simulation, and not run again at that size. Date: 2027-01-09.

[A cluster of 393 shards](../runs/thousand-machines.md) lost a zone under load. Its 64 spares ran two to a machine of four cores. Epochs kept changing at about 30 a second until the load ended.

## What the logs show

We counted 1,538 epochs with a witness.

- 883 followed a witness that heard no frames from its replica. A few spares did this most, and the same witness was usually named again.
- 392 followed a witness that held up too many slots. Often it too was named again.
- Standbys caught up 11,646 times, and 9,171 of those from a witness that was a member.

So we take it to be a loop. A busy spare makes slow witnesses. A shard with a slow or quiet member calls its standbys. They run on the same spares, and fetch from them. The limit on a spare's calls did not help, because it counted each for only 200 ms, and
left out the witnesses that were members.

## What changed at first

- A shard that already serves with a witness no longer wakes a busy spare. The first in turn answers while it has fewer than eight other witnesses awake, and the others below three (`node/calls.rs`). A sealed shard is answered as before.
  The price is that a slow witness stays while the other spares are that busy.
- Members wait twice as long after each epoch with a witness that dies young (`membership/crash_limit.rs`). That was made for another bug, and was not in the build that ran.

The scenario `busy-spares-after-a-zone-is-lost` starves the four spares of 20 shards. With four seeds:

| | times that a node caught up | datagrams a second at the busiest spare |
|---|---|---|
| before | 59, 73, 54, 49 | 7,566, 11,235, 6,189, 7,978 |
| after | 34, 34, 33, 32 | 5,823, 5,836, 5,377, 5,347 |

It shows the added load, but not the churn: no shard changed its epoch again. Both builds had the longer waits. With only two spares starved, the number of changes was no clear gain.

## The stall itself

Starving the spares was the wrong stage, as their delay then does not depend on what is sent to them. With 18 shards, three spares and 110 µs for each datagram, the simulator's epochs kept changing for all of the 12 s that we watched. There were two causes.

1. **A replica sent each awake witness a frame in every slot, whether or not that kept up.** Once those frames took all of a spare's time, its backlog could only grow. Its witnesses began no epoch in time, and each seal woke more of them.
   A witness that has been silent for `suspect_after` now gets a frame once in a round, as a resting one does. That is up to eight slots in a large cluster, and one in a small one.
2. **An epoch was sealed for a slow witness although the only stand-in was being kept out as slow.** The plan then named the same witness, twice a second. Such a stand-in no longer counts.

These are the epochs beyond each shard's first failover, in 10 or 12 s of seed 0.

| Time for a datagram | 90 µs | 110 µs | 130 µs | 200 µs |
|---|---|---|---|---|
| Before | 89 | 121, and no end | | |
| A failed attempt, which spared only the witnesses that had nothing to confirm | 61 | 49 | 69 | |
| The first fix | 0 | 0 | 56, and no end | |
| Both | | | 23, none in the last 2 s | 36, all in the first 2 s |

**Tests.** The scenarios `witnesses-churn-after-a-zone-is-lost` and `slow-witnesses-take-turns`. Each fails without its fix.

**Cost.** In a large cluster, entries for a witness that is already 8 slots late may wait up to 8 more.

Since version 17 [a spare paces its witnesses](../decisions/witness-pace.md), which replaces the first fix.

The 269,859 requests that never settled have [a likely cause of their own](many-routers-queue-past-every-deadline.md).

## What we did not explain

- Some shards took up to 9.5 s from a seal to the next epoch. Spares lost the arbiter 43 times, and one voter had been dropped from 480 records minutes before the zone was lost.
  [One voter's suspicion](one-voters-suspicion-changes-the-quorum.md) was then enough for that, but we cannot show that it was the cause.
- No replica was replaced, because the spares had 24,495 MiB free and needed 24,576.

Standbys still fetch from a member witness as readily as from the replica.
