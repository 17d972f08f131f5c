# Posting a clearing file exactly once

**Replaced on 2027-01-08** by [clearing by events](clearing-by-events.md), which took the second option below, once rows had IDs and the archive an index.

A clearing file may be interrupted and resumed a day later, or sent twice, and the ledger remembers an ID for two minutes. So `clear` keeps each batch's time in the ledger itself, for good, and derives every ID from that and the file.
Only a batch that was interrupted needs the archive.

## Options

[An import](import.md) can simply be repeated, but a posting cannot. Each row needs the same ID in every run, and an ID begins with a time that must be recent when it is first used. Only the chosen option was built.

| Option | |
| --- | --- |
| A bookmark file with each batch's time, as the import has. | Simple, and our first plan. But the file is posted again if the bookmark is lost, or from another machine or folder. After a restore, the bookmark claims rows that the ledger has lost. |
| IDs from the file alone, with its date as their time. | No state at all. But every ID is old, so every row takes a lookup in the archive, and nothing can be cleared while that is down. |
| A permanent mark in the ledger for each row. | Exact even for a file that is edited, for an account's memory for each row, for ever. |
| **A permanent mark in the ledger for each batch.** | Two more requests and one account's memory for each 1,024 rows. Backups and restores carry the marks with the postings. |

A mark is a number that can be written once, and a flag. The ledger's entry for a card is just that, so a mark is stored as one. That needed no new kind of request, state or format, at the price of `link_card` records
in the feed that belong to no card.

The likeliest way to post twice is human: correct a declined line, and run the whole file again. The file's digest then changes, and with it every ID. So one more mark ties the file's name to its digest. A file that is edited
*and* renamed was still posted twice, as was a purchase that a 0220 had posted, until [a sample of rows](../bugs/clear-posts-a-changed-file-again.md) and [the history of holds](../bugs/clear-posts-a-completed-purchase.md) were added.

A batch is small because a run that stops leaves one batch in doubt. Without an archive the command stops there, and does not guess.

## Measured

Rows a second, for the whole command, against 2x2 with 100,000 accounts, in the tests' profile on a busy machine. The three kinds of run took turns.

| File | `--rate` | Rows a second |
| --- | --- | --- |
| 100,000 rows with accounts | 20,000, the default | 17,259, 17,304, 16,270 |
| 500,000 rows with accounts | 1,000,000 | 79,289, 113,720, 81,749 |
| 250,000 rows with cards | 1,000,000 | 52,987, 49,263, 62,449 |

Batches go one after another, and each takes three round trips (four with cards) and a sync of the report, which is probably the limit. A network that authorizes 3 million payments a second would need many files at once, or
several batches in flight, which was not built. The effect on payments' latency was not measured.

The barriers, the copies of markers and the sample came later, and each adds round trips. With them, three files of 50,000 rows on 2x2, on three cores of a busy
machine, went at 24,359, 26,474 and 23,767 rows a second. At `e3b3163`, just afterward, they went at 70,871, 69,769 and 60,045.

The tests kill the command three times, tear its report, run a renamed copy beside it and kill a node, and then count the postings in the feed. With a fresh time planted for a resumed batch, both tests of resuming failed.
