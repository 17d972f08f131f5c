# A corrected file left a posted row's exception open

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [the fix for rows without a step](rows-without-a-step-are-posted-twice-or-dropped.md), which caused it. No release had it.

**How it showed.** A row without a step or a reference was `unknown_card`. Its card was linked, another line was corrected, and the file posted the row. It stayed listed, and `resolve --new` posted it again.

**Cause.** Such a row is named after its whole file, so the exception and the posted row were different events.

**Fix.** An exception whose cause can be mended is also closed by a later posting that differs from it only in the file's name (`Case::is_renamed_in`). An earlier posting does not close it, nor does one that has an exception
of its own, since either may be another day's shipment. Naming a row after only its own hold's rows would have dropped the next day's equal shipment again.

**Test.** `testing/regressions/clearing/corrected_file_leaves_a_posted_rows_exception_open.py`.

**Cost.** If the file is not run again, an identical row of the same hold in a later file closes the exception, as under release 0.3.

**Limit,** from reading the code and not staged. If both versions of the file were run while the card was unknown, the row is listed twice. The posting closes one, and a person must dismiss the other.

[Another rule](../decisions/rows-without-a-step.md) has since replaced this fix for finalized clusters.

**Since release 0.5** [every new row has a step and a reference](../decisions/one-reference-is-posted-once.md), and some of these tests have gone with the code that named rows. Their stories are played with both columns in `testing/end_to_end/test_versions_of_rows.py`, and across an upgrade in `clearing/rows_and_choices_of_0_4_are_honoured_across_the_upgrade.py`.
