# A check of joined files, restores and the archive's columns

Date: 2027-01-10. This is an independent test of 77425b03, 6f9b9021 and fa8a64a4, on real processes of a debug build, on one busy machine.

**Joined files can still give a wrong balance with exit code 0.** No restore gave a wrong ledger or destroyed an archived change, but two kinds of restore are refused needlessly. Every column that was compared agreed with the feed.

## Files

About 45 files were joined, cut or annotated by hand. These were misread, and each command exited with 0:

| File | Option | What happened |
| --- | --- | --- |
| The first part is cut within its last row, and the second has its columns in another order. | `--skip-errors` | `clear` debited the wrong account, `import` took a balance for an account's number, and `card import` linked a card to a branch. |
| The first part is short, with semicolons and other names for its columns. | None | Its rows were taken for titles, with a warning each, and were not posted or opened. |
| The first part lacks its last line ending, and the second has another separator and no rows. | None | The header ran into the last reference. When the row came again with a corrected step, it was paid twice. |
| A second header has a number as a required column's name, such as `2026` or `0,1,2`, and no known name. | `--skip-errors` | The rows below it were read by the first header. Few programs write such a file, and it has no regression script. |

A trailer of plain text that runs into the last reference is taken too, as are a part without a header behind a cut in the first field, and a cut row that a later line ending closes. No reader can see these.
Every other join was refused, or its lines were reported as wrong.

Samples of the three kinds of file were also saved in 164 other ways, with other separators, encodings, titles and spellings of numbers. Each variant ran against a ledger that already had the sample, so any misreading would have shown as a new change or a conflict.
Those of `clear` and `card import` ran with and without `--skip-errors`. For `import`, only the run with that option counts, as the other began after the balances had changed. No variant moved money, opened an account or made a link. Each gave the sample's result, or was reported as wrong.

No sound file was refused. But some malformed lines now stop the command even with `--skip-errors`, as "a second header or title":

- a row with a word beyond a narrow header, such as `4111111111111111,1,lost`, or a name with two unquoted commas;
- a row whose numbers all have spaces of another kind between their thousands, where the message does not name the real cause;
- a footer such as `(1 row)`, a last line with only Ctrl-Z, or one with only a no-break space.

## Restores

Two clients sent payments and credits to 40 accounts on one or two shards, and recorded every decided answer. Meanwhile a replica was killed and restarted. Three runs accepted losses, and two split a shard under load. In four, some restored clusters took load and had backups of their own.
Random moments were then restored in random order, with one archive and one or two shards. `restore --name`, `restore --configuration` and `archive --after-restore` were each killed up to three times, and run again.

After each restore a checker compared every balance, and the archive's positions, IDs, accounts, amounts and balances, with the recorded answers up to that slot and the new cluster's own. It compared one account's lookups too. It demanded no gap, no repeat, and that every record ever seen in the archive was still there or in `lost/`.

| | |
| --- | --- |
| Restores that were checked, and were exact | 110 |
| Of those, moments with answers that a loss had given up | 30 |
| Of those, moments of a cluster that was itself restored | 25 |
| Restores that were abandoned after their notice | 29 |
| Kills, in the three runs that ended normally | 174 of `restore`, 123 of `archive` |

Two things failed:

1. **The archive cannot return to a restored cluster that it has left.** B is restored from A and serves, A is restored again, and then B's backup is restored. `restore` exits with 0, but `archive --after-restore` says to archive to a new place, and lookups fail. This ended two of the five runs. The last two runs left such moments out.
2. **A killed `restore --name` cannot be repeated** once it has filled one folder. It says to restore only into a new cluster. This happened 36 times in those three runs, and naming each node by itself worked every time.

A killed `restore --dir` is refused too, as its folder exists. In five such folders, `dev` answered only `unavailable`.

Buckets, `--at`, expired archives, power cuts, and a loss and a split in one history were not tried.

## The archive's columns

Two shards decided 140,928 changes of 31 kinds, with holds, expiries, events, exceptions and dismissals, with sparse and dense references, and with accounts and amounts beyond 2^53. The archiver was killed once. PyArrow read the file, which has two row groups, and every column agreed with the feed.
`wall` and `repeat` were null throughout. The `key` and `choice` of the ten exceptions and dismissals were not compared.

The manual says that the columns are the feed's fields. But `refund`, `fee`, `final`, `approved`, `key` and `choice` are only inside a binary column `detail`, which it does not mention, and which the checker had to decode.

## Changed tests

These were judged by reading. The regression scripts and one story were also run, and the Rust tests were not.

| Commit | Verdict |
| --- | --- |
| 77425b03 | The promise changed, and the manual and changelog say so: a repeated header is now refused. The script demands that nothing is posted, and the two removed cases of the unit test are among the new test's. That test has no first part that is cut within a row, which is where the bug above lies. |
| 6f9b9021 | It is stricter. A gap is now allowed only if the backup is gone, and the amounts are checked. |
| 972c4290 | It is as strict. The same checker must catch the bug within the same seeds, and the run must pass without it. The planted bug is another way to break the same rule. |
| 9c7c19f1 | The promise changed to safer advice, which is now demanded at four slots instead of one. The new wait only makes sure of the order that the test's name states. The test of a restored feed now demands the slot too. |
| e09cf721 | Each run is as strict, with as many cases. But CI no longer tries new ones, so somebody must run other seeds before a release. The story with losses and repeats passed with the seed 7. |
| 562976be | It is stricter, since `overloaded` counts too. In one run it set its stage and showed its bug. |
