# Joined files are still misread in four ways

Severity: wrong money. Status: open. Date: 2027-01-10.

**Who found it.** A second independent test of [the rules for doubtful files](../decisions/doubtful-files.md), on real processes, after [the first fixes](clear-misreads-three-kinds-of-columns.md).

**How it showed.** Each command exited with 0.

1. The first part had the column `#`, which the operator named, and the second had `+/-` in its place. A credit of 800 was debited.
2. The first part lacked its last line ending, so the second header ran into its last row. With `--skip-errors`, that line was given up, and the rows below were read by the first header. `import` opened the account 600 with a balance of 8, `clear` debited the wrong account, and `card import` linked a card to a branch's number.
3. The second header shared no name with the first. With `--skip-errors`, it was given up in the same way.
4. The first part lacked its last line ending, and the second began with a title. The reference `7401` became `7401Tuesday`, so the row was posted again when it came with a corrected step.

**Cause.** `Header::is_repeated_by` compares names by their letters and digits alone. It is asked only about a line with no number in a known column, and takes that for a header only if it has a known name. And only the file's last row is checked for a missing line ending, although every part has a last row.

**Fix.** None was tried. The reader guesses where a part ends, and each added guess has left another case. The missing rule may be that it should not guess: any second header stops the command, and `--skip-errors` gives up no line that could be one. Several files could then be named in one command.

**What held.** The same test found exact balances for 80 randomly formatted files. All 56 pairs of padded references were posted once, across files, HTTP and steps. Of 58 clearing files without a last line ending, 49 were refused and 9 were posted correctly, and all 55 such files of accounts and cards were refused.
Two runs of `clear` with 6,000 rows, beside 1,410 repeats over HTTP, left all 40 balances exact although a replica and one run were killed.

**Test.** `files/second_header_loses_its_symbols.py`, `files/second_header_is_skipped_as_a_wrong_line.py` and `files/title_of_a_joined_file_runs_into_a_reference.py` are expected to fail.
