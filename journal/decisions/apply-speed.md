# How fast one shard applies commands

**Replaced by [accounts-by-bucket.md](accounts-by-bucket.md).**

## The problem

Replay must run at 5 million commands a second. It measured 4.6 to 5.4, with the time in `Ledger::apply`, which alone ran at
about 7. We aimed for 12. **We got about 15% and not the 70% that this needed.**

## How we measured

`cargo run --release --example ledger_speed`, as in [remembering-requests.md](remembering-requests.md), but now on the thread's
processor time. The virtual machine has no hardware counters and was **very busy** (load average 45 to 112). One and the same
binary took 340 µs for a slot in one run and 650 µs in another. So versions were compared side by side, with their threads pinned
to one core, or in turns from slot to slot in one process. Only figures in one row can be compared.

## Where the time goes

By sampling, at 20 million accounts, after the first change below:

| Part of a command | Share |
| --- | --- |
| Waiting in the prefetches of the account's index cell and of its row | 31% |
| Working out those addresses and the ID's, and searching the accounts' index | 18% |
| Searching for the ID, deciding, writing the memo and the result | 51% |

Decoding with hashing, and splitting segments, each add a further tenth or less. The waiting is about 40 ns, near the 34 ns of a bare
loop over two random cache lines. The rest is some hundreds of instructions, with no one place that stands out.

## What we kept

- A group's eight cells are compared by a few vector instructions (the `wide` crate) instead of some forty scalar ones.
- A split counts beside the groups instead of reading each one back, and the test for how deep it must go stops at the first cell that settles it.
- The loader prefetches the tables of IDs, and the rows of profiles' accounts. A profile's hash no longer takes a seed.

| 20 million accounts, side by side | Before | After | Also with |
| --- | --- | --- | --- |
| Payments/s at load average 55 | 7.6 M | 8.6 M | 9.0 M for `target-cpu=x86-64-v3` (on the first two changes) |
| Payments/s at load average 112 | 4.3 M | 5.0 M | 5.2 M for fat LTO and one codegen unit |
| Loading 2.6 GB at load average 55 | 3.3 s | 3.1 s | |
| Loading 2.6 GB at load average 112 | 5.2 s | 4.8 s | |

One run at 80 million accounts gave 6.3 million a second. Neither compiler setting was taken: 4% is not worth a binary that some
machines cannot run, or slower builds.

## What failed

We expected to hide the waiting behind the work, with a rolling pipeline that decodes one command, searches the index for an
earlier one and executes a still earlier one. In turns, in one process:

| | A slot, p50 |
| --- | --- |
| Batches of 64, prefetches back to back (**kept**) | 491 µs |
| Batches of 32; one line of an index instead of two; prefetching into the second cache | 489, 481 and 482 µs |
| A pipeline that moves by 1 command | 632 µs (635 with one line, 640 into the second cache) |
| By 2, 4 and 8 commands | 569, 527 and 510 µs |

So a prefetch does hold up the instructions behind it, and overlaps only with other prefetches. Neither the number of lines nor
the cache matters, which fits the reading that the cost is the translation of the address.

Only reasoned about: keeping accounts in the index's own cells would save one of the two waits, about a seventh. But they would
take 107 bytes instead of 80, and would move under a snapshot's cursor. More shards divide all of the cost, and need no new code.

## A second look, at 40 million accounts

A bare loop over one account and one ID cell runs at 29 million a second, so we looked again for a clear gain, and **found none**.
With 10,000 accounts, all in the cache, the ledger does 12.2 million, against 8.5 with 40 million (quiet machine). So memory is
35 ns of a payment, just what that loop takes, and the other 82 ns are instructions. A profile with 2 GiB of IDs agrees: 41% of
`apply_frame` is the two prefetches for the account, 12% the search for the ID, and nothing else stands out.

| Side by side, three runs, load average about 50 | A slot, p50 |
| --- | --- |
| As it is (**kept**) | 356, 387, 426 µs |
| The search hands over the empty cell, and filling it is inlined | 381, 387, 569 µs |
| That, and no prefetch for the ID | 380, 394, 434 µs |
| That, and batches of 128 instead | 383, 386, 446 µs |

## The worst calls

| | p50 | Worst |
| --- | --- | --- |
| `apply` of 3,000 payments, 80 million accounts | 460 µs | 0.93 ms |
| The same during a snapshot | 494 µs | 0.98 ms |
| `begin_snapshot` or `poll_snapshot`, each part freed when it is done | 28 µs | 0.16 ms |
| The same at 20 million accounts, all parts kept | 25 µs | 0.70 ms |
| `apply` of 3,000 openings | 0.7-2 ms | 8-20 ms |

We had suspected the growth of tables and the zeroing of recycled segments. Neither shows: both go 4 KiB at a time, and the worst
slot is twice the median, which is within this machine's noise. The slow polls go away when parts are freed, as a node frees them.
Slots of 7 ms did occur with only 10,000 accounts, and of 2.6 ms under the profiler. We take those, and the slow openings, to be page
faults where the busy machine starved the warmer, but did not confirm it.

## Loading

Still one thread at about 0.9 GB/s: 5 million accounts with profiles and 26 million IDs took 5.6 s under the profiler. So 15 GB
takes about 16 s here and not 10. Its profile is flat too. The next step would be to load IDs and accounts on two threads,
as they share nothing; [log-format.md](log-format.md) found the disk to be no faster than the loader.
