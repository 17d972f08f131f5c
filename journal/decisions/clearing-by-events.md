# How is a clearing file posted once, with no state and no guess?

Each row is one event under its purchase's life-cycle ID, and the ledger counts an event once. What cannot be applied is an exception, and a person's choice for it is written once, before any money moves.
Decided on 2027-01-08. It stands, and replaces [markers for each batch](clearing.md). The target of 200,000 rows a second with look-ups is **missed by 1%**: the median on 300 million changes is [198,000](#reading-and-keeping-the-books-on-two-threads).

## The problem

Rows had no identity. So `clear` gave them IDs from their file, kept markers in the ledger, sampled fingerprints, and read the whole archive to guess which rows were copies or had been posted by a message.
Eight of its bugs stayed open, most with a proof that the bytes were ambiguous. [The purchase's record](purchases.md) gives rows an identity. This entry has the decisions that were left to the sender.

## Options

Only the chosen options were built.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| When is the archive asked? | For every row; or after `too_old`. | After `too_old`. A row whose hold is open then takes one request, and does not wait for the archiver. An old row takes three. |
| Which step has a `partial` row of a plain hold, which never had one? | Refuse it; hash it to one of 98 steps; take the first step that is free in the archive; or a step `P00`, whose rows differ by their digest. | `P00`. Refusing breaks documented files. Hashing makes an exception of one pair in 98. A free step depends on how far the archive lags, so two runs could post twice. The digest was at first the row's content, [which posted edited rows again](../bugs/edited-row-without-a-step-is-posted-again.md). |
| What of a reference that has lost its zeros? | Demand 23 digits; or ignore leading zeros. | Ignore them. The row is then the same event, and other networks' references pass. An ID or a terminal that has lost its zeros is refused. |
| How does a run know that a row is a repeat? | Keep the last report; a flag in the answer; or the answer's position. | The position, compared with a read that each batch makes first. A repeat must get its very first answer. While shards' clocks are apart this can mislabel a row, but moves no money. |
| Where is a person's choice kept? | A file in the archive; a card's link, as the old markers were; or a request of its own. | A request. It is restored with the postings, and has room for an ID. |

Three rules came from asking how a resolved row could still be posted twice.

- **The file is run again after the cause is mended.** So `clear` leaves out every row that has a resolution, and `resolve` sends nothing until the archive has its choice.
- **A run is already under way.** So an exception whose cause can pass, such as an unknown account, can be applied only under its own ID and step. `--new` then sends just that.
- **A choice fails, and so does the choice for that failure, which leads back to the first.** Both would count as closed. So a choice that would be a known exception is refused.

`resolve --earlier` leaves any old name with more than one row to a person. Otherwise it would take its own posting of one shipment for proof that an equal one had been posted.

## Measured on three busy cores

One shard of two replicas, three voters, an edge, the archiver and `clear` all shared **three cores** of a 32-core machine whose load average was 90 to 190. The build was a release of `e87538b6`, give or take tests, and the files were in memory.
Each run posts 1,000,000 rows, whose purchases are drawn from all over the archive. The two archives took turns.

    cargo build --release -p clockwork -p clockwork-archive --bin clockwork --example archive_speed
    export PATH=$PWD/target/release:$PWD/target/release/examples:$PATH
    archive_speed /dev/shm/past 300000000
    crates/archive/examples/clear_speed.sh /dev/shm/past 300000000 1000000

| Archive | Rows | Seconds | Rows a second | CPU seconds of `clear`, one node, the archiver | Memory of `clear` |
| --- | --- | --- | --- | --- | --- |
| 30 million | each looked up | 17.3, 17.2 | 58,000 | 23.1, 10.2, 6.5 | 244 MB |
| 300 million | each looked up | 25.3, 24.8 | 40,000 | 29.3, 12.5, 11.1 | 370 MB |
| 30 million | the same again | 10.7, 13.0 | 77,000 to 93,000 | 20.8, 3.3, 0.3 | 237 MB |
| 300 million | the same again | 19.0, 19.3 | 52,000 | 29.5, 4.5, 0.6 | 369 MB |
| either | none looked up | 4.8, 4.8, 5.0, 5.4 | 187,000 to 210,000 | 3.3, 3.6, 2.4 | 69 MB |

CPU and memory are those of each first run. Ten times the archive takes 1.45 times as long, within the target of twice.

The cores were the limit: on 30 million the processes used 50 CPU seconds in 17 s. A looked-up row on 300 million costs 65 µs in all, so 200,000 a second would take about 13 cores, and at 12 µs in a node, at least three shards.
That was arithmetic, and the next section shows that cores and shards are not enough. The index takes about two fifths of the CPU of `clear`, in reading and scanning blocks, and the allocator about a sixth. An archive on a disk or in a bucket was not measured.

## Measured on 32 idle cores

This is a release build of `34da8bfc`, on 2027-01-08. The virtual machine had 32 AMD EPYC cores, 126 GiB of memory and Linux 6.18, and ran nothing else. Its host had other tenants. The whole cluster, with two replicas, shared it with `clear`.
**The archives, the nodes' logs and the clearing files were all in memory** (`/dev/shm`). The script lifts `--rate`, whose default would allow 250,000 such rows a second. After the build above:

    archive_speed /dev/shm/a30 30000000
    archive_speed /dev/shm/a300 300000000
    SHARDS=4 crates/archive/examples/clear_speed.sh /dev/shm/a30 30000000 2000000
    SHARDS=4 crates/archive/examples/clear_speed.sh /dev/shm/a300 300000000 2000000

The two archives took turns, with no warm-up. The first three runs were repeated at once with `SHARDS=2`, and there was no time for the others. These are all the runs. In each, `clear` reported 2,000,000 rows posted and none wrong,
and for the same file again, 2,000,000 done before and none posted. CPU and memory are those of the file whose rows were each looked up. The wait is that of all the cores together, over a whole run with both its numbers of shards.

| Shards | Archive | Run | Each looked up, s | Rows a second | The same again, s | None looked up, s | CPU seconds of `clear`, one node, the archiver | Memory of `clear`, MB | Wait for the host, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | 30 million | 1 | 12.24 | 163,000 | 6.71 | 5.75 | 48.8, 13.9, 11.9 | 207 | 0.38 in 119 |
| | | 2 | 12.11 | 165,000 | 6.98 | 5.61 | 48.2, 13.5, 15.2 | 207 | 0.32 in 116 |
| | | 3 | 12.75 | 157,000 | 7.46 | 5.98 | 50.9, 14.2, 13.5 | 206 | 0.33 in 63 |
| 4 | 300 million | 1 | 12.71 | **157,000** | 7.63 | 5.70 | 55.7, 13.5, 12.6 | 344 | 0.35 in 118 |
| | | 2 | 13.75 | **145,000** | 8.59 | 5.97 | 61.0, 15.3, 11.1 | 345 | 0.31 in 64 |
| | | 3 | 12.83 | **156,000** | 7.87 | 5.82 | 57.2, 13.6, 13.2 | 346 | 0.21 in 61 |
| 2 | 30 million | 1 | 13.23 | 151,000 | 7.74 | 6.52 | 48.8, 15.9, 13.2 | 207 | as above |
| | | 2 | 12.76 | 157,000 | 6.74 | 6.01 | 47.2, 15.2, 15.5 | 206 | as above |
| 2 | 300 million | 1 | 14.99 | 133,000 | 7.94 | 5.99 | 57.5, 16.0, 14.0 | 346 | as above |

**200,000 rows a second are missed by 22%,** with a median of 156,000. Rows that need no look-up go at 344,000. **Twice the time of 30 million is met,** as the medians differ by a factor of 1.05.

We had guessed that 13 cores and three shards would do. No profile was taken, so what follows is read from the table and the code.

- **The archive's size is not the cause.** 30 million miss the target too, and [the index alone](archive-index.md#what-was-measured-on-32-idle-cores) finds 2,000,000 keys in about 4 s.
- **Nor is the number of cores.** `clear` kept 4.5 busy. If all eight nodes were like the one that we watched, everything together used 14 of the 32.
- **More shards help little.** Four were 5 to 18% faster than two, run for run.
- **The steps seem to add up, and not to overlap.** The repeated file, which is looked up but posts nothing, takes 7.9 s. A file that is posted with no look-up takes 5.8 s. Doing both takes 12.8 s.
  A batch sends its rows, looks them up and sends them again, one step after another, and only six batches of 8,192 are under way. One thread also reads the whole file before any is sent, and then reads it again and writes the report.

So the first thing to try is more batches under way (`BATCHES_IN_FLIGHT`), with the window of requests that they share.

### Sixteen batches in place of six

The window stayed as it was, so the cluster is pressed no harder. `25f9a5f1` and the change took turns on the same kind of machine, with four shards and 30 million changes. No run waited over 0.5 s for its host.

| Batches | Each looked up, s | Rows a second | The same again, s | None looked up, s | Memory of `clear`, MB |
| --- | --- | --- | --- | --- | --- |
| 6 | 12.73, 11.67, 13.45 | 157,000, 171,000, 149,000 | 6.75, 7.15, 7.60 | 6.43, 5.86, 6.58 | 201 |
| **16** | 10.33, 10.44, 11.28 | 194,000, 192,000, 177,000 | 5.95, 5.82, 6.73 | 5.75, 6.22, 6.72 | 381 to 399 |

It takes 18% less time for twice the memory, and was kept. **200,000 are still missed,** and it was not run on 300 million. Rows that need no look-up gained nothing, so their 6 s have another cause. We suspect the one thread that reads the file twice, which is what to try next.

### Reading and keeping the books on two threads

One thread now reads the file, and another counts the answers and writes the report. The commits before and after took turns on 32 idle cores, with four shards and 300 million changes. Two runs after the change waited 6 and 10 s for their host, and the others about 1 s.

| | Each looked up, s | Rows a second | None looked up, s |
| --- | --- | --- | --- |
| One thread | 11.60, 10.82, 11.80 | 172,000, 185,000, 169,000 | 5.99, 5.75, 5.60 |
| **Two** | 10.08, 10.31, 9.57 | 198,000, 194,000, 209,000 | 5.19, 5.19, 4.82 |

It takes 13% less time. We had expected twice that, so this thread was only a part of the cause. The first pass over the file still overlaps with nothing.

## What failed

- **Our first figure was false.** It said 135,000 looked-up rows a second. A look-up seemed to cost 0.5 µs, which was too good. A ledger with memory to spare forgets nothing, so no row had been looked up.
  The script and the tests now set `enforce_retry_window`. That at once showed a bug: under it, routers refused to record the exception of an old purchase.
- **Six batches each took a whole window of requests.** They were refused as `overloaded`, and slept 200 ms each time. With one window for all, and a pause that begins at 5 ms, the run on 30 million fell from 21.3 s, under the profiler, to 17.3 s.
- **A file can fill the memory for IDs.** With 32 MiB, `clear` gave up after a minute of `overloaded`, although the ledger may forget nothing for two. It now waits for two retry windows more. 400,000 rows then took 123 s,
  and six payments that were sent meanwhile were all decided.

## Checked

`test_clearing.py` sends a purchase's messages and its row in every order, to a ledger that remembers the ID and to one that does not. With five rules removed (the archive's gap, leaving out resolved rows, the own ID, one row for a name,
and the zeros of a reference), the test of each failed.

Once, by hand, the last release took five purchases and a refund over ISO 8583, and cleared one. After `migrate`, all six rows became exceptions. `resolve --earlier` posted the two that were open, dismissed the three that had been posted,
and left the one whose completion had been reversed. After `--new` for that, the balance was the network's.

## What no ledger can see

Each of [the guide's assumptions](../../docs/operating/clearing.md#assumptions) is needed. If one fails, the ledger gets the very input that a sound history would give it.

| We assume that | The sound history |
| --- | --- |
| A payment has one life-cycle ID and one account. | A second purchase, or an offline sale. |
| A presentment has one step or one reference in all its versions. | A second shipment. |
| No stray text has run into a row's reference, as a title or a trailer can if a line ending is missing. | The reference is that text. |
| Two purchases have two IDs. | The other was reversed. |
| No reversal is lost for ever. | The sale stands, and its row is late. |
| Under release 0.1, two purchases differed in terminal, trace number, second or amount. | A repeated message. |
| Whoever posts a `too_old` or conflicting event is right. | It is another payment. |
| Whoever posts an event that was dismissed before is right. | Its card's number has been corrected. |
