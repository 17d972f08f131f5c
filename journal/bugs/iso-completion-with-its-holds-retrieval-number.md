# A completion left a hold that it did not quote, although it had that hold's retrieval number

Severity: wrong money. Status: fixed.

**How it showed.** An 0220 that quoted nothing, or a lost increment, left its hold standing. So did any 0220 the hold of an increment's advice that had quoted nothing. The hold's clearing row was then posted as well.

**Cause.** Holds were found only by field 90.

**Fix.** A hold keeps 32 bits of its fields 37 and 42. A final 0220 ends the holds that have the same. If it has found the hold that it quotes, it ends only those that advices have placed. `clear` finds such a completion in history.

An 0220 that finds no hold leaves a note that declines an older one, and it is declined after the row of a hold with its number. At first the repeat of an 0220 ended holds that were approved after it, and it now leaves them.
All this [was narrowed](iso-constant-retrieval-number.md) for terminals that use one number for every purchase.

**Test.** `purchase_tests/retrieval_numbers.rs`, and `test_a_purchase_that_a_0220_has_completed_by_its_retrieval_number_is_not_posted_again`.

**Cost.** One more request for each final 0220 with field 37 that its hold has not covered, which was not timed, and `68` if that fails. An 0220 with no hold takes two IDs' memory.
A merchant that gives two purchases of one card the same retrieval number can have [the wrong hold ended](iso-retrieval-number-used-again.md), and its row taken for posted, or the second purchase declined with `94`.
