# Unused columns and rows above the header were passed over with a warning

Severity: wrong money. Status: fixed. Date: 2027-01-10.

**Who found it.** Two independent tests on real processes.

**How it showed.** Each command exited with 0. `clear` debited a row that `debit_credit` marked as a credit, because the file also had `type`. The imports passed over `blocked` and `frozen`, so a stolen card paid. Rows in JSON, XML or fixed width, or with a name in front, were dropped as titles.
Meanwhile a footer, a last line with Ctrl-Z or numbers with no-break spaces were refused as "a second header or title".

**Cause.** The readers passed over whatever they did not recognise as dangerous, and three rounds of fixes had each recognised one more kind.

**Fix.** The burden is turned round, in one place for all three commands. Before anything is sent, each filled column must be used or named, and each line above the header must have no digits but a date's, or be named. One message has all doubts, with the options to paste.
[The decision](../decisions/doubtful-files.md) has the alternatives. Invisible lines count as empty, a number with odd spaces gets the message about numbers, and a footer is called one.

**Tests.** The unit tests of `bulk/screening.rs` and `bulk/titles.rs`, and in `testing/regressions/files`: `clear_debits_a_row_that_is_marked_as_a_credit.py`, `imported_card_pays_though_its_file_says_blocked.py` and `rows_in_further_formats_are_taken_for_titles.py`.

**Cost.** A script whose files have extra columns, or a title such as `Page 1 of 3`, needs options once.
