# IDs from the future

## The problem

An ID may be up to 60 s ahead of ledger time, and must be kept until its own time is a retry window old. Memos were in one ring,
so such an ID kept its page and all later ones. In a chaos run (a window of 0.5 s, 2 MiB, 40,000 requests a second) one ID that was
30 s ahead made a shard refuse 90% of its load for 30 s. We had known of this and written it down as advice on sizing, "half as much
again". That was the wrong call: it holds only for the default window, and one gateway's clock should not cost everyone.

Two tests in `forgetting.rs` came first, and failed: one ID 30 s ahead, and a gateway 60 s ahead that sends 125 requests a second,
each beside 40,000 timely requests a second in 1 MiB.

## What we built

**Two streams of pages from one pool.** An ID that is ahead by more than 1/32 of the window goes to a page of its like. Full pages
are forgotten in the order of their newest IDs. A page is still only appended to, so snapshots did not change, beyond a byte in the
header that names the stream. A timely page can be held up by 3% of the window at most, which the advice of 44 bytes covers.

**Strays.** The tables had the same fault in another form. Each bucket took a whole segment, so a slow gateway with a fast clock
opened one for every bucket of the next minute: with a window of 5 s, 60,000 segments, three quarters of the tables' share of 1 GiB.
With the streams alone the second test still failed. Now a bucket's first IDs (32, in a large budget) go into one shared tree at 56
bytes each, and it gets a table only when it has more. That depends on the count alone, so a loader comes to the same use of memory.

## Options that were only reasoned about

| Option | Why not |
| --- | --- |
| Carry what is too new to the head of the ring when its page is recycled | Finding it means decoding the page, 80,000 memos in one command, or a further cursor. A memo is moved once for each turn of the ring, and its cell must be found and changed. |
| A second ring with a fixed share | Too small when every ID is early, as when ledger time lags after an outage, and wasted otherwise. |
| Wider buckets for early IDs | An ID is no longer early when it is retried, so every look-up would try two tables. |
| Refuse IDs more than a second or so ahead | It turns one gateway's bad clock into that gateway's outage. |

## Limits

- All early IDs share one stream. If most gateways are 5 s fast and one is 60 s fast, all of their IDs may be kept for the longer time.
- An early ID costs more than a timely one unless many come together: 56 bytes of the tables' share as a stray, and up to 130 just
  after its bucket has got a table, against 14.
- Strays are charged to the tables' share but live on the heap, so the process can hold up to that much more than `id_memory`.
