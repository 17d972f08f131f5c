# A purchase with an increment was posted twice, although it had one retrieval number

Severity: wrong money. Status: fixed.

**How it showed.** A tester of the clients found both forms on real processes. In each the card paid 24.00 for 12.00.

- The increment was lost, the 0220 quoted the first 0100, and the row named the increment. Either could come first.
- The increment and the 0220 that quoted it overtook the 0100, which came after the retry window and was approved. Its row was then posted.

**Cause.** A retrieval number linked a row only to a posting without a hold, and a row that found no hold kept no number. In the second form the 0220 could leave no note for so late a hold, and `clear` does not look an untouched hold up.

**Fix.** A row that names what never arrived is `posted_otherwise` if a later posting has its number and amount, has an earlier hold, and has no row. Under the sixth rules a row that finds no hold keeps its number and merchant, and a completion
with those and its amount gets `94` if the row names a time between it and what it quotes. The archive does the same. A hold that is placed after the retry window is marked, so that its row is looked up and ends it.

**Test.** `test_a_row_that_names_a_lost_increment_is_known_by_its_retrieval_number` in `testing/end_to_end/test_clearing.py`, and `the_row_of_a_hold_that_its_completion_has_overtaken_after_the_retry_window_must_be_looked_up`
in `purchase_tests/retrieval_numbers.rs`.

**Cost.** At a terminal that uses one number for all, the row of a lost purchase of the same price can be declined, or a 0220 left to its row. If the row comes first, the hold stays until it expires.
A row with a retrieval number and no hold takes two more of the names of forgotten rows. [Without that number](completion-after-its-clearing-row.md) nothing links the two.
