# Witnesses kept changing after a zone was lost

Severity: stall. Status: partly fixed, and not run again at that size. Date: 2027-01-08.

[A cluster of 393 shards](../runs/thousand-machines.md) lost a zone under load. Its 64 spares ran two to a machine of four cores. Epochs kept changing at about 30 a second until the load ended.

## What the logs show

We counted 1,538 epochs with a witness.

- 883 followed a witness that heard no frames from its replica. A few spares did this most, and the same witness was usually named again.
- 392 followed a witness that held up too many slots. Often it too was named again.
- Standbys caught up 11,646 times, and 9,171 of those from a witness that was a member.

So we take it to be a loop. A busy spare makes slow witnesses. A shard with a slow or quiet member calls its standbys. They run on the same spares, and fetch from them. The limit on a spare's calls did not help, because it counted each for only 200 ms, and
left out the witnesses that were members.

## What changed

- A shard that already serves with a witness no longer wakes a busy spare. The first in turn answers while it has fewer than eight other witnesses awake, and the others below three (`node/calls.rs`). A sealed shard is answered as before.
  The price is that a slow witness stays while the other spares are that busy.
- Members wait twice as long after each epoch with a witness that dies young (`membership/crash_limit.rs`). That was made for another bug, and was not in the build that ran.

The scenario `busy-spares-after-a-zone-is-lost` starves the four spares of 20 shards. With four seeds:

| | times that a node caught up | datagrams a second at the busiest spare |
|---|---|---|
| before | 59, 73, 54, 49 | 7,566, 11,235, 6,189, 7,978 |
| after | 34, 34, 33, 32 | 5,823, 5,836, 5,377, 5,347 |

It shows the added load, but not the churn: no shard changed its epoch again. Both builds had the longer waits. With only two spares starved, the number of changes was no clear gain.

## What stays open

- Standbys still fetch from a member witness as readily as from the replica.
- A seal for a slow witness can still name it again.
- Some shards took up to 9.5 s from a seal to the next epoch. Spares lost the arbiter 43 times, and one voter had been dropped from 480 records minutes before the zone was lost. We do not know why.
- **269,859 requests were still unsettled at the end, and we did not find the cause.** Those in the sample had each been refused about 160 times, though every final read succeeded. It is about one shard's traffic for 37 s, but no shard's log shows such a stall.
  Look first at the sequencer's limit, which is divided by the number of shards, and at how many requests the load tool settles at once.
- No replica was replaced, because the spares had 24,495 MiB free and needed 24,576.
