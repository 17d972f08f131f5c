# `clear` passed over columns that nobody had named, and read a joined file by its first header

Severity: wrong money. Status: fixed on 2027-01-10. Date: 2027-01-10.

**How it showed.** An independent test of [the rules for doubtful files](../decisions/doubtful-files.md) got three wrong balances with the exit code 0.

- `--ignore-column '#'` also passed the column `+/-`, and a credit was debited.
- A row whose `note` said `REFUND` was debited, without even a warning.
- Two files were joined, and the second had `amount` before `account`. With `--skip-errors`, account 100 paid 1 where account 1 owed 100. `import` and `card import` misread such files too.

**Cause.** Names were compared by their letters and digits alone, and those two have none. `note` still counted as used, although only release 0.4 read it. A second header that was no exact copy of the first was one more malformed row.

**Fix.** An ignored name may differ only in letter case, spaces and underscores. `note` is unused like any other. A second header is passed over if it has the same columns in any spelling, and otherwise stops the command.

**Test.** `files/clear_passes_a_column_that_nobody_has_named.py` and `files/joined_file_is_read_by_its_first_header.py`.

**Cost.** A file with `note` and no `type` needs `--ignore-column note`. A row is now tested for a number where it was compared with the header. That was not timed.
