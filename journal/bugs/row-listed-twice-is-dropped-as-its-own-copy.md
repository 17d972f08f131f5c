# A row that was listed twice was dropped as its own copy

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of clearing left it as a lead, which we then staged.

**How it showed.** A row was an exception before finalizing and after it, or under two card keys, and so was listed twice. One was dismissed as the other's copy. `clear` then exited with 0, although nothing was paid and the other was open.

**Cause.** `clear` took a row for resolved if any of its keys was.

**Fix.** A run fails, and names the exception, while a resolved row is open under another of its keys. Listing the row once would be better, but an exception has neither its row's former digest nor its card's other IDs, and two rows that merely look alike may be two payments.

**Tests.** `test_a_row_that_is_listed_twice_is_not_called_resolved_while_either_is_open` and `clearing/row_listed_across_finalizing_is_dropped_as_its_own_copy.py`.

**Cost.** `clear` reads the archive's exceptions once more, and keeps their keys. The row's line in the report still says `resolved`.

**Since release 0.5** [every new row has a step and a reference](../decisions/one-reference-is-posted-once.md), and some of these tests have gone with the code that named rows. Their stories are played with both columns in `testing/end_to_end/test_versions_of_rows.py`, and across an upgrade in `clearing/rows_and_choices_of_0_4_are_honoured_across_the_upgrade.py`.
