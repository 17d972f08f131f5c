# Joined files were misread in three more ways

Severity: wrong money. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of [the rule that refuses joined files](joined-files-are-still-misread.md), on real processes.

**How it showed.** Each command exited with 0.

1. The first part was cut within its last row, and the second had its columns in another order. With `--skip-errors`, the line where they meet was given up, and the rows below were read by the first header. `clear` took 14 from the account 13 for a row of 13 on the account 14. `import` opened an account with a balance for its number, and `card import` linked a card to a branch's number.
2. The first part was short, and had semicolons and other names for its columns. Its rows were taken for titles, with a warning each, and only the second part was posted or opened. This needs no option.
3. The first part lacked its last line ending, and the second had another separator and no rows. Its whole header became a part of the last reference, so the row was posted again when it came with a corrected step. This needs no option either.

**Cause.** `Records::may_be_a_seam` sees a header behind a row only if the line has as many fields as a whole row and a whole header together. A cut row has fewer.
That function and `pass_title` also split a line only by the header's separator, so a row or a header with another is one field to them.

**Fix.** The first fix had kept one guess, so that `--skip-errors` could still give up a row with the merchant `Ada, Ltd`: it judged from a line's surplus fields whether a header had run into it. That was the wrong choice, and it lasted half an hour.
Now any line with other fields than the header stops the command, which removes that kind of error from all three commands. A line above the header is judged with each separator, and a last field that has a separator and the required columns' names is a header.
The cost is that one stray comma or a short trailer holds up a whole file until somebody mends it.

A third independent test cut files at every byte and joined them in six ways, and of 1,703 dry runs only 17 harmless cuts passed. By hand it found two faults, which are fixed. A foreign part whose numbers stood to the right of the known columns was still taken for titles, so now any line above the header with two numbers is a row.
And a sound last field such as `"Debit card, current account"` was taken for a header, as names were sought within words. It also showed what no reader can see: `awk` ends a cut line, and a part without a header can complete one. The guide says so.

**Test.** `files/cut_file_is_joined_with_another.py`, `files/first_part_is_taken_for_titles.py` and `files/header_without_rows_runs_into_a_reference.py`.
