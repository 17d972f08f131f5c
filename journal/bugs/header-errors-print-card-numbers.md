# Messages about a CSV header could print card numbers

Severity: security. Status: fixed. Date: 2027-01-09.

**Found by** an independent test of the operator's tools.

**How it showed.** With mixed line endings, or none after the header, `card import` named a column that had a whole card number in it. `import` and `clear` share that code.

**Cause.** Three messages repeated the names of columns, and the first rows can run into those.

**Fix.** One function quotes a column's name, and writes `#` for each digit. We searched the three commands for other uses of a field's text, and found no other message that repeats one.

**Rejected.** Hiding only long runs of digits would miss a number that is written in groups, and short account numbers.

**Test.** `no_message_has_a_number_from_a_row_that_has_run_into_the_header`, and `testing/regressions/operator/card_import_prints_a_card_number.py`.

**Cost.** A column named `address2` is shown as `address#`.
