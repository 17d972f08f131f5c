# A purchase that spanned an upgrade from e3b3163 was posted twice

Severity: wrong money. Status: fixed.

**How it showed.** A tester of the operator's tools found five forms on real processes, with no fault and a whole archive. Each is a bug that later builds had fixed only for what they had decided themselves.

| Before the upgrade | After it | Cause | Fix |
| --- | --- | --- | --- |
| An 0100 and its row | The 0220 | The row had left no note, and its ID did not show that it was a row. | A restore from before the fourth rules notes its time (`ledger/src/fence.rs`). A completion with an earlier name that finds no untouched hold needs history. The archive takes each posting that names a hold and is no card network's for a row. |
| A declined 0200 and its 0220 | The row | The 0220 had an ID of its own. | `clear` looks for that ID too. |
| An 0100 | A 0220 with its retrieval number, and the row | The hold had no reference. | Such a hold is marked by any completion with a reference that finds no hold, so its row is looked up. A row that comes first gives it its own reference. |
| A file | The same with a row more, or a few of its rows | Its postings had no tags, and it had no fingerprints. | A row of a new file also repeats an untagged posting with its account, amount and retrieval number, unless it has a note (`clear/repeats.rs`). |

**Test.** The two tests with `upgrade` in their names in `purchase_tests/forgotten_rows.rs`, and those that name an earlier or the first release in `clear/completions.rs`, `clear/repeats.rs` and `archive/src/writer/tests/completions.rs`.

**Cost.** After such an upgrade an edge without an archive answers `94` to a 0220 whose hold had ended before, or that was sent up to a minute after the backup. A row without a hold is refused with its file if a gateway had posted the same amount under its retrieval number [before the restore](gateway-posting-refuses-a-whole-file.md).

[Three forms are still open](postings-from-before-an-upgrade-are-not-known.md).
