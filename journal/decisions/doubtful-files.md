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
| **Stop until the operator names each unused column.** | Files with types are not affected. |

The first version looked only for a `type` in the header. A generated variant with that column empty showed that the rule belongs to each row. A column without a name counts once it has a value.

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
