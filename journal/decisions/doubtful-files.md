# Files whose rows are well formed, and yet in doubt

**Question:** what should `clear`, `import` and `card import` do with a file that may have been cut, that has a column they do not use, or that may have cards where accounts belong?
**Answer:** refuse it whole before anything changes, unless the file or the operator removes the doubt. **Date:** 2027-01-10. **Status:** it stands.

Scripts that handled files as transfers and exports do found three wrong results with release 0.4: [a cut](../bugs/file-cut-in-its-last-line.md), [a column of credits](../bugs/clear-debits-a-column-of-credits.md) and
[card numbers](../bugs/card-numbers-under-the-heading-account.md). None can be undone: a link is for good, a step is posted once, and the feed keeps what it got. Only the chosen options were built, and no speed was measured.

## A last row without a line ending

| Option | |
| --- | --- |
| Do nothing, or warn. | A card goes to the account 1001 for 10015. |
| Refuse every such file. | It is safe, but RFC 4180 allows such files and many programs write them. |
| Demand a trailer or a count. | It would also catch a cut between lines, but every file that users have would fail. |
| Leave the last row out. | A whole file would lose a row. |
| **Take the row if no cut can have changed it.** | Each command says which values of its columns are whole. |

Three cases looked whole, and are not. An empty `type` is valid, and is also what remains of `refund`. The first 26 digits of a hexadecimal ID are a valid ULID. And `0` begins `0500`, since
fixed-width exports pad their numbers, so a file that ends in a limit of `0` is refused too. `--skip-errors` does not pass a doubtful last row, since more rows may be missing behind it.

The refusal shows the row, as the operator must compare it. A card's number keeps only its last four digits, and so does any other run of 12 to 19 digits.

## Unused columns

| Option | |
| --- | --- |
| Warn, as before. | Credits were debited with the exit code 0. |
| Know more names, such as `debit_credit`. | The next file says `dc`, `sign` or `reversal`. |
| Demand `type` in every file. | It breaks files that have no other column, and so no doubt. |
| Stop until the operator names each unused column beside a row without `type`. | Release 0.5 did that. A file with types, and both imports, [were still misread](../bugs/files-are-misread-with-only-a-warning.md). |
| **Stop until the operator names each unused column that has a value, in all three commands.** | One message has all the options to paste, so a file costs one more run. |

The first version looked only for a `type` in the header. A generated variant with that column empty showed that the rule belongs to each row. A column without a name counts once it has a value.

## Lines above the header

| Option | |
| --- | --- |
| Recognise rows, and take the rest for titles. | Releases 0.4 and 0.5 did that. Each of four tests found another format: semicolons, spaces, names in front, and then JSON, XML and fixed width. |
| Refuse every line above the header. | Spreadsheets and reports add titles as a matter of course. |
| Refuse every line with a digit. | Most titles have a date. |
| **Pass a line whose digits are all in dates, and have the operator name any other.** | It knows what a title looks like, so an unknown format fails on the safe side. |

A time counts only beside a date, since `7:10` may be an account and an amount. Months are known by their English names alone: a pattern for any word would pass the row `7 Maria 2000`.
`--ignore-line` has no effect below the header. In a daily job, a footer's number would be a row's on the next day.

## Numbers that a spreadsheet has rounded

A spreadsheet keeps 15 digits. A sound number with k more digits has only zeros there once in 10^k, so the reader adds up k over the different numbers of a column, and refuses it from a sum of 2.

| Option | |
| --- | --- |
| Refuse any long number that ends so. | Every file with some tens of accounts of 16 digits would fail. |
| Refuse a column in which all do. | A file with one sound account would fail one time in ten, and one cell that was typed in again would hide the rest. |
| Count rows, and not different numbers. | One busy account that ends in 0 would stop every file. |
| **Bound the chance of the zeros.** | Beside sound numbers, the sum is lowered by the logarithm of the ways to choose the round ones, and by the roundest one, where a counter may have begun. |

The threshold is low because a wrong debit costs more than a second run. By the arithmetic, 1 in 100 sound files with two accounts of 16 digits is refused, and 1 in 1,000 with three. `few_random_columns_are_taken_for_rounded` bounds that for up to 100 rows.
Amounts and profiles are not judged, since round limits and padding with zeros are usual. A file whose only long number is one account of 16 digits cannot be judged.

## Card numbers as accounts

The plain answer would be to ask whether the account exists, but that read is itself written to the log.

| Option | |
| --- | --- |
| Refuse any account with a right check digit. | One in ten long accounts has one, so every large file of such accounts would fail. |
| Ask only for the number's keyed hash. | It is certain for a linked card, and misses a first file of cards with swapped columns. |
| Ask the archive. | `import` needs none, and an expiry removes old openings. |
| **The hash, and a majority of check digits.** | The first 16,384 numbers of 12 to 19 digits are judged, which bounds the cost. |

A file with one account of 14 to 16 digits that begins with 2 to 6 is refused one time in ten, and then needs `--accounts-are-not-cards`. Other lengths count only among eight or more long numbers,
since half of all random numbers of 64 bits have 19 digits.

## Checking a card file whole

`card import` used to link the right lines and report the others. But a wrong line often shows that the whole file is wrong, and of two lines for one card the first won. It now reads the file three times, as `import` does.
That costs a fourth request for each card, and 16 bytes of memory.

## Other ways of saving a file

A generator rewrote an account file, a card file and two clearing files in 207 ways, and each went through `--dry-run`. Apart from the empty `type`, none was misread. Every refusal named its line or the header, but several
did not say what was wrong with a number such as `(50000)` or `2.001`, and now do. A card's number may now be in groups. `1001.0` stays an error, since a number that has been a float may have lost digits.
