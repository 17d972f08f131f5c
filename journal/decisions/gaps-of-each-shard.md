# Whose gap dates a record, and what does a restore do to it?

**Answer.** Only its own shard's, which names its records by slots. A restore or an accepted loss cuts the gap at the last slot that counts, and is an outage there. Decided on 2027-01-10. It stands,
and replaces the part of [the calendar](calendar.md#dating-a-record) that kept one list for all shards.

## The problem

That list was meant to spare splits, losses and restores any care. It [misdated payments in two ways](../bugs/one-shards-gap-dates-all-shards.md), and [kept days from closing](../bugs/no-day-closes-after-a-restore.md).
Each shard has its own outages and its own jump, and a restored cluster lives through the same ledger times again. So a ledger time does not say which gap a record was in.

## The options

These were reasoned, and only the last was built.

| Option | Verdict |
| --- | --- |
| End each outage at its shard's last slot before it, instead of its first after | It mends the script with no new field. But if two shards have an outage each within one gap, the later one is still taken off the other shard's records. |
| Put the shard on each outage, and keep the joined gaps | A joined gap has the longest jump of any shard. One that was down as a false leap ended then lends its lag to the others' records of that leap. |
| Put the shard on the gaps themselves | An archiver of release 0.5 drops the field, and would date every shard by the shortest jump. So would a saved query. |
| **A second list, by shard and slots** | Release 0.5 drops it whole, and then dates as it always has. So does its query. The joined list stays, since it also says which days are open. |

## A break

A gap that no block of its shard will close waits for the first later block, of any shard, in which ledger time is the wall clocks'. No day closes past it until then.

- If the gap was still open, the break is an outage like any other. If the clocks went on from where they were, they were right, and records keep their `wall`. If they came back, they had leapt.
- If it had closed in the history that was given up, its days may have been settled, so that end stands.
- The one exception is an end that lies over a minute after the time on which the clocks now agree. The old cluster had then followed a false leap, and those records go back to their ledger time. Their day is the restored moment's, which the restore opens again anyway.

## What it costs

A gap takes about 250 bytes of the manifest for each shard. Those that have expired are dropped, and beyond 1,024 so are the oldest that change no day. An archiver does one more comparison for each block. Neither was measured.

## What remains

- A gap that release 0.5 has archived, or was open or closed while an archiver of 0.5 still committed, has that release's dates.
- [A false leap that ends in a longer outage](../bugs/leap-that-ends-in-a-longer-outage.md) is taken for true, also if the outage is a restore.
