# Equal rows on two cards of an account were posted twice

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [the fix for rows without a step](rows-without-a-step-are-posted-twice-or-dropped.md), which caused it. No release had it.

**How it showed.** A file had one `partial` row of 100 on each of two cards. `clear` exited with 0, and 200 were paid.

- One card was unknown, and its row was dismissed. Once it was linked, the unchanged file posted the other row again.
- Before finalizing, both rows were posted although they had one reference.

**Cause.** `Names::name` counted identical rows by card until the card was linked, and then by account. So a link changed a row's number. It also kept the rows apart under the earlier rules without looking at their references.

**Fix.** A part's number now comes from the file alone: identical rows are counted in the order of their cards. Before finalizing, the second card's row is a repeat if it has the same reference, and otherwise an exception.

| Option | Why not |
| --- | --- |
| Put the card in the digest | A file that comes again with the replacement card would be posted again. |
| Count in the file's order | Sorting would swap a dismissed row with a posted one. |
| Count by card before finalizing too | A row that 0.3 has posted could get another number, and be posted again. |

**Tests.** In `testing/regressions`: `linking_a_card_renumbers_rows_and_posts_one_twice.py` and `unfinalized_clear_posts_one_reference_on_two_cards_twice.py`.

**Cost.** `clear` keeps 16 bytes more for each such part. Before finalizing, a true second shipment without a reference on the other card needs a person.

**Limits,** from reading the code and not staged. Final rows, and all rows before finalizing, are still counted by account. A link can then make an exception of a posted row, or post one of two equal rows that were both dismissed
while their cards were unknown. If two accounts have identical parts under one hold's ID, correcting a card's number can renumber them.

[Another rule](../decisions/rows-without-a-step.md) has since replaced this fix for finalized clusters.

**Since release 0.5** [every new row has a step and a reference](../decisions/one-reference-is-posted-once.md), and some of these tests have gone with the code that named rows. Their stories are played with both columns in `testing/end_to_end/test_versions_of_rows.py`, and across an upgrade in `clearing/rows_and_choices_of_0_4_are_honoured_across_the_upgrade.py`.
