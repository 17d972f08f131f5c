# Finalizing made an exception of a posted row

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [the fix for rows without a step](rows-without-a-step-are-posted-twice-or-dropped.md).

**How it showed.** Before finalizing, one file posted a `partial` row with a reference, and the next had it again beside the final row. When that file was run again after finalizing, the part was `id_conflict`.

**Cause.** A part's former digest has a bit for its file's final row. `clear` mends that from the archive only before finalizing.

**Fix.** A row with a reference is the same in any file, so under rules 9 its former digest counts with either value of the bit. That needs no archive. A part without a reference stays an exception, as it is in any other file.

**Tests.** `a_part_from_before_rules_9_is_known_by_its_reference_in_a_file_that_has_gained_the_final_row`, and the script `clearing/finalizing_makes_an_exception_of_a_posted_row.py`.

**Cost.** For such a row `clear` reads one more key of a resolution, and one more for each card key.

**Since release 0.5** [every new row has a step and a reference](../decisions/one-reference-is-posted-once.md), and some of these tests have gone with the code that named rows. Their stories are played with both columns in `testing/end_to_end/test_versions_of_rows.py`, and across an upgrade in `clearing/rows_and_choices_of_0_4_are_honoured_across_the_upgrade.py`.
