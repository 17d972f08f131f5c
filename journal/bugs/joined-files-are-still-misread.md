# Joined files were misread in four ways

Severity: wrong money. Status: fixed. Date: 2027-01-10.

**Who found it.** A second independent test of [the rules for doubtful files](../decisions/doubtful-files.md), on real processes, after [the first fixes](clear-misreads-three-kinds-of-columns.md).

**How it showed.** Each command exited with 0.

1. The first part had the column `#`, which the operator named, and the second had `+/-` in its place. A credit of 800 was debited.
2. The first part lacked its last line ending, so the second header ran into its last row. With `--skip-errors`, that line was given up, and the rows below were read by the first header. `import` opened the account 600 with a balance of 8, `clear` debited the wrong account, and `card import` linked a card to a branch's number.
3. The second header shared no name with the first. With `--skip-errors`, it was given up in the same way.
4. The first part lacked its last line ending, and the second began with a title. The reference `7401` became `7401Tuesday`, so the row was posted again when it came with a corrected step.

**Cause.** `Header::is_repeated_by` compares names by their letters and digits alone. It is asked only about a line with no number in a known column, and takes that for a header only if it has a known name. And only the file's last row is checked for a missing line ending, although every part has a last row.

**Fix.** The reader guessed where a part ends, and each added guess left another case. Now a file has one header. A line that may begin another file stops the command, and `--skip-errors` does not give it up. Every row has numbers in its required columns, so such a line is one that has none there, that names those columns, or that has a header's worth of words beyond a row's fields.

| Option | Why not |
| --- | --- |
| Pass over a second header that is the same as the first. | A title may have run into the row above it, as in case 4. That row would have to be judged like a last row without an ending, which refuses nearly every file whose last column matters. |
| Let `--skip-errors` give up no line with the wrong number of fields. | One merchant called `Ada, Ltd` would hold up a whole day's clearing, which is what the option is for. |
| Let it give up no line with a letter in a required column. | The same for an amount of `n/a`, or a last line such as `Total,1350`. |
| Take several files in one command. | It is not needed for safety, and each file has its own total, report and bookmark. |

The fix costs users who join files on purpose a loop, and those whose files end in a line of plain text must remove it. Release 0.4's manual promised neither.
[An independent test then broke this rule](joined-files-are-misread-after-a-cut.md), and the second option was taken after all.
One case remains that no reader can see: a part that is nothing but a title or a trailer, which has run into the last value of the part before. The file is then the same as a sound one with that value.

A fourth test tried about 170 more variants, and two ended with the exit code 0. A short first part whose values were set off by spaces or colons, or written as `="700"`, passed for titles, and its rows were dropped.
A line above the header now counts as a row if its first value has a digit and it has two numbers, whatever lies between them. Counting runs of digits alone would have refused every title with a date.
And a header with unknown names, `account_number;amount_cents`, ran into a reference, which may now have no separator. Allowing only letters and digits would also catch a title,
but users of 0.4 whose references have spaces would then have to change them, and a changed reference can be posted again. `files/first_part_with_spaces_is_taken_for_titles.py` and `files/header_with_longer_names_runs_into_a_reference.py` show both.

**What held.** The same test found exact balances for 80 randomly formatted files. All 56 pairs of padded references were posted once, across files, HTTP and steps. Of 58 clearing files without a last line ending, 49 were refused and 9 were posted correctly, and all 55 such files of accounts and cards were refused.
Two runs of `clear` with 6,000 rows, beside 1,410 repeats over HTTP, left all 40 balances exact although a replica and one run were killed.

**Test.** `files/second_header_loses_its_symbols.py`, `files/second_header_is_skipped_as_a_wrong_line.py` and `files/title_of_a_joined_file_runs_into_a_reference.py` hold now. `files/joined_file_is_read_by_its_first_header.py` used to demand that an equal second header is passed over, and now demands that nothing is posted.
