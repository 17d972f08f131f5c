# How does one thread apply millions of authorizations a second, in a ledger that can be split?

**Answer.** Each account is a row of 40 bytes inside a hash table that is ordered by bucket. Commands are hashed and fetched in batches of 128, and an authorization with a
new ID goes straight to its rule, whatever the account has. One thread applies a shard: more threads cost much and gain little.
**Date:** 2027-01-08. **Status:** stands. It replaces [apply-speed.md](apply-speed.md).

The machine was a shared virtual one of 32 cores, at a load average of 40 to 130, and one binary's times varied by half from minute to minute. So versions were compared side by
side, pinned to one core, and only the figures of one table can be compared. [The raw results](../data/accounts-by-bucket/results.md) have the commands.

## The problem

An authorization took 240 ns on each replica, against a floor of 20 to 40. It took two cache misses for its account, two SipHashes, and about 200 bytes of undo records. An account with a hold or a
control left the short way, which had its own copy of the rule. And accounts lay in the order of their arrival, under an index that could not delete, so no range of buckets could be dropped.

## The result

These are ns on one thread, with undo records and trails. "After" has the new table of IDs too. The first five rows are single runs at different times, and the others ran side by side.

| | Before | After |
| --- | --- | --- |
| An authorization among 80 million accounts: even access, Zipf, and one account with half | 242, 190, 155 | 118, 126, 88 |
| Opening one of them | 492 | 360 |
| A snapshot, for each account (8.8 bytes, before and after) | 17 | 13 |
| An authorization during that snapshot | 254 | 157 |
| Loading, for each account, with the IDs | 124 | 73 |
| An authorization among 2 million accounts that each have a hold | 2,163 | 84 |
| The same with a daily cap | 751 | 146 |
| The same where it names a currency | 459 | 180 |

On a second machine that ran nothing else, with 30 million accounts and three alternating runs, the gain was smaller. An authorization with even access went from 163 to 171 ns down to 117 to 125,
an opening from about 415 to 320, and a snapshot stayed at 24. One shard there had not finished `bench` with 80 million accounts after 70 s.

**We aimed at 60 to 80 ns in a running cluster, and missed.** A profile of one with 30 million accounts and even access, on the busy machine, had about 165 ns for deciding: 85 to find the account,
24 to hash and to fetch the ID's line, and 58 for the rest. The load's retries and reversals added over 20, and snapshots 39, as its log of 1 GiB forced one every few seconds. An opening took 550 ns of that thread in all.

A third of the 85 was the directory of segments, which we had wrongly expected to stay in the cache. With one miss there instead of two, a second profile had 65, and about 140 in all. The microbenchmark showed no difference.

## Where a row lies

`layouts.c` times only the misses, over 80 million accounts in batches of 128.

| Layout | ns | |
| --- | --- | --- |
| An index, and then the row, as before | 16 to 17 | |
| A line of tags, and then a row in the same KiB | 22 to 23 | We guessed that a second miss in one page would be nearly free. It was the slowest. |
| One line | 8 to 9 | A line has space for only one row, so many searches would go on. |
| **Two adjacent lines, with three rows** | 8 | |

The row shrank from 64 bytes to 40. Its balance and arrears are one number, since an account has arrears only at its limit. What is held moved into the annex, which an authorization reads only if the
account has controls. Holds are a list from the annex, as a tree cost a snapshot in hash order a search for each account.

An account whose home is full takes any vacant row of its segment, on a list from its home. That lets a segment fill to 95%. At 85%, openings were 5% faster and payments 3%, for 12% more memory.

**The product gains less than the probe.** The lists and the directory cost about as much again as the home's miss. With the old table of IDs, everything here together took an authorization on
20 million plain accounts only from 190, 162 and 211 ns to 182, 150 and 195, which the batched hash alone explains. With the new table of IDs it took 130, 114 and 133. So the layout's own gains are the order by
bucket and the memory, and we have not shown one in time.

### Growing

| Option | |
| --- | --- |
| One ordered table that is copied as it grows | Reasoned only. It would touch 3.5 times its final memory, and a fresh gigabyte cost this machine 2 s. |
| Segments that split in half | Reasoned only. All split together, so an account takes up to 90 bytes. The old index avoided that with an uneven hash, which a shard with a narrow range of buckets does not feel. |
| **Segments that are cut at the 40th percentile** | Their sizes drift apart, so an account takes about 67 bytes. A test holds it under the 80 that it is charged. |

Charges have not changed, so a migrated cluster fits as it did. No answer depends on the layout. An undo therefore finds rows by number and leaves the cuts, and a checkpoint lists the cuts only to spare a loader from moving rows.

A split will cut the table at a bucket's first hash, walk the foreign segments to free their annexes and profiles, move the last segments into their places, and give back the end of the region. [splitting-a-ledger.md](splitting-a-ledger.md) has built that since.

## Each change alone

Here one change at a time is taken out of the final ledger. There are 4 million accounts with even access, and three runs.

| Without | ns for an authorization |
| --- | --- |
| Nothing taken out | 94, 98, 95 |
| SipHash in vector registers | 104, 113, 109 |
| Reading the IDs' lines ahead, instead of prefetching them | 101, 106, 101 |
| Batches of 128, instead of 64 | 101, 105, 100 |
| (Batches of 256, which look at the clock half as often) | 92, 96, 92 |
| All of it, and the new table of IDs | 149, 172, 172 |

- **The hash is still SipHash-1-3.** The compiler turns a loop over the library's code into AVX-512 or AVX2, which takes 3.5 ns for both hashes instead of 14.8. AES could save under 1 ns more, and the bucket's hash is a released format.
- **A burst of prefetches was not enough for the IDs.** A quarter of the loop's samples were on a line that had just been prefetched. We think that the processor drops some, but cannot count that here.
- **Misses cannot hide behind the work.** In `spread.c`, a prefetch beside each command added 120 ns, and bursts of 128 added 12 to 23.
- The short way now calls `LiveAccount::authorize`, so the rule is written once. That is nearly all of the gain for accounts with holds or caps.

What is left is some 500 instructions for an authorization, over half of them for its ID, with no place that stands out.

## One thread, or several?

`threads.patch` divides each entry among ledgers on several threads, by bucket, joins their results, and checks that those equal one thread's. It shares no budgets, which flatters the threads.
This is one run on 12 reserved cores of the busy machine, with 10 million accounts.

| Threads | An entry of 3,000, p50 | CPU for each | An entry of 8,000, p50 | CPU for each |
| --- | --- | --- | --- | --- |
| 1 | 309 µs | 105 ns | 764 µs | 96 ns |
| 2 | 319 µs | 171 ns | 712 µs | 161 ns |
| 4 | 230 µs | 212 ns | 483 µs | 183 ns |

On the second machine, an entry of 3,000 took 335, 375 and 295 µs, and 114, 204 and 268 ns of CPU for each.

Every thread must read and hash every command, and be woken in every slot. Four threads double the CPU to save under 0.3 ms. A real design would also need budgets by bucket, which would change answers.
Shards divide the same work with neither cost, so a replica has one applying thread. At 120 to 140 ns the ledger alone takes half of that thread at about 4 million a second, so such rates need several shards.
