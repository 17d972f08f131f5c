# How small and how fast can the idempotency table be, and stay exact?

**A fresh ID now takes 31 ns and is charged 29 bytes, in place of 57 ns and 40 bytes, with no chance of a false match.** Its index names a block of a page in five bytes, is never rehashed, and is charged by the ID.
The aim of 20 to 30 ns is just missed. 2027-01-08; this stands, and replaces the index of [remembering-requests.md](remembering-requests.md).

## The problem

Eight million a second for 120 s are 960 million IDs. At 44 bytes and a tenth more, two replicas need 93 GB, which does not fit in 125 GB beside the accounts and the load tool.
The table was also slow. It moved every cell about twice as its segments split, and its undo record saved a cache line and the page's old bytes for each ID.

## The options

Only the last was built. The other sizes are worked out.

| Option | Bytes | Why not |
| --- | --- | --- |
| Do nothing | 28 + 14 | It does not fit. |
| A keyed fingerprint in place of the account and the ID | 4 fewer | One false match in 10^20 takes 80 bits, and the exact key has about 112. Resharding and splits need the account. |
| One table for all time, sized by the budget | 22 + 7 | Every insertion misses the cache, an idle node touches all its memory, and raising the budget rehashes. |
| An index in each page | 22 + 4 | A search tries every page that overlaps the ID's time: about 80 when clocks differ by a second. |
| A roomy table that is packed once it is cold | 22 + 4.5 | IDs with scattered times keep every table warm. It saves a twelfth, for a second structure. |
| **Tables made for the expected count, with further levels** | **22 + 7** | |

Three things make the last one work.

- A cell names a block of 512 bytes, so 12 cells fit a cache line. Reading begins at the block's first stored response, so the others can leave out a place that follows from the last. A retry decodes about 22 of them.
- Memory is charged by the count of IDs in each bucket. The layout then decides no answer, so a table can be sized by a guess, and IDs that collide are no longer refused.
- An undo shortens a page and takes the last cell out of a line. Forgotten tables and pages stay untouched until their forgetting is committed.

## Measurements

`journal/data/ids-once/measure.sh table` times the table alone: the fetch, the search, the store and the undo record, without the hash. It has 4 million IDs a second in bursts, and clocks that differ by 20 ms.
The machine was shared and very busy, with a load of 40 to 110 on 32 cores, and one binary took from 32 to 55 ns. So only neighbouring runs compare.

| Three alternating runs, with 45 million IDs | ns once it is full | ns while it fills | Bytes charged | Bytes resident |
| --- | --- | --- | --- | --- |
| Before | 57, 62, 57 | 56, 84, 58 | 40.3 | 43.2 |
| After | 32, 31, 31 | 34, 34, 36 | 29.2 | 33.2 |

While it fills, page faults take 2 ns more on another thread, or tens of ns where the host is short of huge pages. [The raw lines](../data/ids-once/table.txt) are kept.

With 120 s of IDs at 1 million a second (135 million IDs), an early version charged 29.0 bytes and had 30.5 resident. Lines that are 7/8 full in place of 11/12, and larger second levels, have since added 0.6.
With clocks spread over 2 s, no table stays in the cache, and that version took 74 ns in place of 46.

| Change alone, in alternating runs | ns |
| --- | --- |
| The search hands its line and cell to the insertion | 47 and 55, then 41 and 39 |
| Inlining the search of the home line | No gain beyond the noise |

## Wrong guesses

- We expected 15 ns once the splits and the saved lines were gone. The profile is flat over some 460 instructions, with the largest share on the first read of the line, although that was prefetched. The batch now reads those lines instead.
- Leaving an undone cell in its table looked free, since pages confirm every match. But each snapshot undoes a few entries and applies them again, and each of their IDs would then have decoded a block.
- Removing a cell by searching for it is wrong: two keys can have equal cells in neighbouring lines.
- The short way must not depend on a chance match, since replicas' tables differ and the general way may drop holds' copies. So a match is confirmed before the short way gives up.

## What is left

Tables are charged 7 bytes an ID but take more when guesses fail, at worst about a quarter of `id_memory` more. A sender that puts hundreds of millions of IDs into one millisecond adds a level for each two million, and slows its shard's searches there.
