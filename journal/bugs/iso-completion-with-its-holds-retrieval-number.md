# A completion left a hold that it did not quote, although it had that hold's retrieval number

Severity: wrong money. Status: fixed.

**How it showed.** An 0220 that quoted nothing, or a lost increment, left its hold standing. So did any 0220 the hold of an increment's advice that had quoted nothing.

**Cause.** Holds were found only by field 90.

**Fix.** A hold keeps 32 bits of its fields 37 and 42. A final 0220 ends the holds that have the same. If it has found the hold that it quotes, it ends only those that advices have placed.

**Test.** `a_completion_ends_the_holds_that_have_its_retrieval_number`.

**Cost.** One more request for each final 0220 with field 37. A merchant that gives two open purchases of one card the same retrieval number can have the wrong hold ended.
