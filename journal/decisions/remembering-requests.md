# Remembering requests, and finding accounts

**Replaced in part:** [id-table.md](id-table.md) has the index and the sizes that the table has now.

## The problem

At peak, 120 s of IDs is 360 million for each replica, so each byte of an entry costs 360 MB. Nearly every
look-up is a miss. The memory must be bounded, and it must run out at the same command on every copy, also on one
that was loaded from a checkpoint. And nothing may stop the applying thread for more than a slot or so.

## What we built

Memos of 26 to 29 bytes go into a pool of pages, and one hash table for each 16 ms of ID time finds them. Tables are
made of 4 KiB segments from one pool, and grow by splitting a segment. The accounts' index is the same code with
larger segments. The pages have two thirds of `id_memory` and the tables one third. At first the pages were one ring,
as the measurements below call them; [ids-from-the-future.md](ids-from-the-future.md) says why that changed.

## Options that were only reasoned about

| Option | Why not |
| --- | --- |
| One table with whole entries in it | At least 53 bytes before any slack, and a checkpoint must rewrite all of it. |
| One index for the whole ring | A cache miss for each command, and a trickle of requests soon touches the whole budget. |
| An index in each page | A look-up must try every page whose times overlap. A few late IDs make that all of them. |
| A table for each bucket from the allocator, sized from the previous bucket | One gateway with a fast clock creates each bucket while the previous one is still empty. The allocator also faults on the applying thread, and fragments when the rate changes. |
| A fixed charge for each ID | A ring and an index that each keep their memory can peak at different times, and together pass the budget. Fixed shares cannot. |

## Measurements

`cargo run --release --example ledger_speed`: one core, Zipf traffic with exponent 1, 3,000 commands in a slot, 1 GiB
for IDs, 36 million payments. These are single runs on a 32-core virtual machine that was **busy** with other work (load
average 6 to 90), so differences under 15% mean little.

| Version, 20 million accounts | Payments/s | A slot, p50 | p99.9 |
| --- | --- | --- | --- |
| First: linear probing, each prefetch issued as its command is decoded | 5.0 and 5.3 M | 0.56-0.59 ms | 0.9-1 ms |
| Cache-line groups, prefetches issued back to back | 6.1 M | 0.48 ms | 0.8 ms |
| And: insert where the search ended, prefetch the next group and the ring (**kept**) | 7.0, 7.4 and 7.7 M | 0.39-0.41 ms | 0.7-0.8 ms |
| The same, with no prefetching of indexes and accounts | 2.8 M | 1 ms | 1 ms |
| The same, with ordinary pages and no warmer | 5.8 M | 0.48 ms | 5 ms |
| The same, 80 million accounts | 6.4 and 6.5 M | 0.45-0.47 ms | 0.7-0.8 ms |
| The same, 10,000 accounts | 11.2 M | 0.26 ms | 0.6 ms |

`ab11e2d` has the first version, and `c72eca5` replaced it.

Opening accounts runs at 3.0 to 4.3 million a second, and at 1.3 to 1.6 million with profiles of 686 bytes.

| Bytes of `id_memory` for each ID | 3,000 in a slot | 3,800 in a slot |
| --- | --- | --- |
| An even hash | 38.2 (ring 11/16 of the budget) | 50.8 |
| An uneven hash (**kept**) | 40.7 (43.4 with the ring at 11/16) | 40.6 |

With an even hash all of a table's segments split at about the same size, so the cost depends on the rate, and an
operator would have to buy for the worst. The uneven hash also spread the splits of the accounts' index: while
opening accounts, the p99 of a slot was 1 ms against 2 ms.

## Wrong guesses

- We aimed for 10 million commands a second, because a bare loop over an account and an ID cell had run at 29 million.
  **We did not get there.** With every account in the cache a command still takes 90 ns. The rest is mostly address translation.
  A second attempt is in [apply-speed.md](apply-speed.md).
- We took a prefetch to be free. In the first version a third of the main loop's samples fell on two prefetch
  instructions. Our reading is that the processor waits for the address's translation, which is slow in a virtual machine
  (it has no hardware counters to confirm this). Issued back to back they overlap, but still take a quarter of the loop.
- We expected memos of 29 bytes and gave the ring 11/16. They measured 26, which left the tables full and the ring not.

## Limits

- A bucket's first 32 IDs are kept in a tree on the heap. Once those pass an eighth of the tables' share they are forgotten as
  soon as the window allows, so a trickle is remembered for hours rather than days.
- The hash is not secret. IDs or account numbers that are made to collide are refused before they can blow up a directory.
