# Ambiguous input was read as if it were clear

**Cause.** A reader passed over a column, took a file that was cut short or joined for a whole one, or rounded a number. Each was a convenience that could move the wrong money.

**What holds now.** [Nothing is guessed](../../docs/operating/import.md#csv-files). A file or a batch is checked whole, and refused with the reason.

## The bugs

- [A backup to a mistyped bucket stayed on the local disk](../bugs/mistyped-bucket-is-a-local-folder.md)
- [A batch with a malformed event was sent](../bugs/batch-with-a-malformed-event-is-sent.md)
- [A file that was cut inside its last line was taken as whole](../bugs/file-cut-in-its-last-line.md)
- [A hold of zeros joined an account's postings into one purchase](../bugs/hold-of-zeros-joins-postings.md)
- [A row with an ID of zeros was posted as a purchase of its own](../bugs/row-with-an-id-of-zeros-is-posted.md)
- [An account without a currency takes any at face value](../bugs/iso-account-without-a-currency.md)
- [An edge rounded some amounts, and passed over some conditions](../bugs/edge-rounds-amounts.md)
- [An ordinary export was refused with a message that named no cause](../bugs/csv-errors-name-no-cause.md)
- [An unreadable advice was listed in the wrong currency, and a refund as a purchase](../bugs/unreadable-advices-are-summed-wrongly.md)
- [Card numbers in a column of accounts reached the log and the feed](../bugs/card-numbers-under-the-heading-account.md)
- [JSON parsers rounded the feed's large numbers](../bugs/parsers-round-the-feeds-large-numbers.md)
- [Joined files were misread in four ways](../bugs/joined-files-are-still-misread.md)
- [Joined files were misread in three more ways](../bugs/joined-files-are-misread-after-a-cut.md)
- [Messages about a CSV header could print card numbers](../bugs/header-errors-print-card-numbers.md)
- [One unclosed quote swallowed the rest of a file](../bugs/unclosed-quote-swallows-rows.md)
- [Three ISO 8583 messages with a zero in them were misread](../bugs/messages-for-nothing-are-misread.md)
- [`clear` debited rows that another column marked as credits](../bugs/clear-debits-a-column-of-credits.md)
- [`clear` passed over columns that nobody had named, and read a joined file by its first header](../bugs/clear-misreads-three-kinds-of-columns.md)
- [`exceptions --json` wrote numbers that many parsers round](../bugs/exceptions-json-has-numbers-that-parsers-round.md)
