# An independent test of clearing and its files in release 0.5

Date: 2027-01-10. The program was that of adfb9c5d, on a machine with a load of 100 to 650. The test kept its own books, and looked for a wrong balance or a false exit code 0.

## What failed

Three kinds of file moved the wrong money with the exit code 0, and [are fixed](../bugs/clear-misreads-three-kinds-of-columns.md).

## What held

| Promise | How it was tried |
| --- | --- |
| A reference is posted once, an exit code or result says what moved, a refused row is listed, and a dismissed one moves nothing by itself. | Five random runs sent about 1,800 versions of rows by card, by account and over HTTP, and made about 1,100 random choices. Each version's amount was a power of 8, so a balance showed which were posted. Between rounds, `clear`, a node or the archiver was killed, the shard split, or the card key changed. |
| Balances equal the network's. | Two runs had 381 rows beside about 710 ISO 8583 messages. Release 0.4 posted half. Then came an upgrade, a change of key, corrected steps, and restores from backups of both releases into other numbers of shards. |
| Adding columns to a file of 0.4 posts nothing twice. | That release posted, listed or resolved rows without a step or a reference, on 60 accounts. |
| `archive expire` removes nothing without `--yes`. | After a real expiry, a whole file was `too_old` and moved nothing. |
| A doubtful file is refused. | About 50 files were cut, respelled or saved as spreadsheets do. |
| Python's payments by card heed a block, and a retry gets its first answer. | Six threads made 2,218 payments through two kills, a split and a change of key. |
| A wrong or outdated card key links nothing, and calls no card unknown. | Python, `clear`, `card link` and `card trust-key` were given both. |
| The edge keeps a connection or says that it does not. | 17 kinds of call, most of them bad, were each followed by a payment, 25 times. Each response had `no-store`. |
| A revocation list counts in any spelling. | Its issuer was a BMPString, a T61String with an accent, or in capitals with spare spaces. |

Not tried were the key's proof after a migration from 0.1, folders of 0.3, and `recover accept-loss`.

Two small things stay. A request that is no HTTP gets a 400 without `Cache-Control`. And a file's reference loses its padding while a `digest` does not, so a row that comes both ways, padded and under two steps, is posted twice. That was fixed afterward: a row's `digest` now loses its padding too.

## The slow `clear` after a split

`a_clearing_file_is_posted_once_though_its_shard_splits_in_the_middle` had once not ended in 90 s. It passed 12 runs of 12, in 21 to 26 s, and no stall was found.
`clear` keeps only 20 ms of its `--rate` in flight, so late answers slow it down. With the nodes paused for 0.1 or 0.3 s at a time, the same work took 54 and 43 s, and never stopped gaining.
Two more such runs, at a load of 500 or more, were ended unfinished after 200 s or more. One had gained steadily until balances could no longer be read. In the other the nodes reported hung disks, and progress was not recorded. So slowness is the likely cause, and is not proven.

## The changed tests

The changed end-to-end tests, command-line tests and scripts of clearing and files were compared with those of 68c2bb2c. They are as strict, and most now demand exact values. One was weaker: the test of two operators no longer checked the held amount, and now does again.
For the deleted tests, the successors were read against the list of their stories, and not against their code. The model and the simulator's checker were not reviewed.
