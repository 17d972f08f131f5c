# A completion left a hold that it did not quote, although it had that hold's retrieval number

Severity: wrong money. Status: fixed.

**How it showed.** An 0220 that quoted nothing, or a lost increment, left its hold standing. So did any 0220 the hold of an increment's advice that had quoted nothing. The hold's clearing row was then posted as well.

**Cause.** Holds were found only by field 90.

**Fix.** A hold keeps 32 bits of its fields 37 and 42. A final 0220 ends the holds that have the same. If it has found the hold that it quotes, it ends only those that advices have placed. `clear` finds such a completion in history.

**Test.** `a_completion_ends_the_holds_that_have_its_retrieval_number`, and `test_a_purchase_that_a_0220_has_completed_by_its_retrieval_number_is_not_posted_again`.

**Cost.** One more request for each final 0220 with field 37. A merchant that gives two open purchases of one card the same retrieval number can have the wrong hold ended.
