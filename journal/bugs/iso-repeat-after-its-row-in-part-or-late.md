# Four kinds of repeat with a new time were still posted after the row of their lost original

Severity: wrong money. Status: fixed.

**How it showed.** [That fix](iso-repeat-with-a-new-time-after-its-row.md) missed a 0201 that asked for partial approval and whose row had less, a repeat that came through the archive, one that a partial reversal had overtaken, and one whose row was forgotten.

**Cause.** The amounts had to be equal, the ledger knew a repeat only by a pointer that the second and third never leave, and the archive was not asked.

**Fix.** The edge marks a repeat's request. Any smaller row counts for a partial approval. With an archive, a repeat gets `94` if a forgotten row of its amount has named an earlier message that never came.
[Without one](iso-repeat-after-its-forgotten-row.md) that last case is open.

**Test.** `the_repeat_of_a_sale_that_was_approved_in_part_is_declined_after_its_row`, `a_repeat_is_declined_after_its_row_if_it_is_late_or_a_partial_reversal_has_overtaken_it`, and
`test_the_archive_knows_a_forgotten_row_by_its_holds_retrieval_number_or_as_that_of_a_repeats_lost_original`.

**Cost.** A repeat whose first copy was lost reads the archive once more on an account that has forgotten a row. The repeat of another lost sale of that amount got `94` too, [which is fixed](iso-sale-taken-for-any-row-of-its-second.md).
