# A row was posted beside the 0220 that had overtaken its hold

Severity: wrong money. Status: fixed.

**How it showed.** An 0220 had only field 37 in common with its 0100, and came first. It had the same field 7, or a tip. The hold was placed, and its row was posted without a look at history.

**Cause.** [A hold notes such a posting](clear-misses-a-completion-that-quotes-nothing.md) only if it is open by then.

**Fix.** The posting leaves a note, and a hold that is no later is marked when it is placed.

**Test.** `the_row_of_a_hold_is_looked_up_if_a_posting_with_its_retrieval_number_has_overtaken_it`, and `test_a_row_is_not_posted_again_if_a_0220_has_overtaken_a_hold_of_its_own_second`.

**Cost.** One more ID for each 0220 with field 37 that finds no hold. The note lasts as long as the table keeps it.
