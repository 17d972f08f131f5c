# An offline sale got `94` for the row of another purchase

Severity: wrong answer. Status: fixed.

**How it showed.** On a card with a forgotten row, an 0220 or 0221 that quoted nothing sometimes got `94` from an edge with an archive. A tester of the edge found it on real processes.

**Cause.** A row names the 0100 that has its message's fields, and the archive was not told what that ID would be for the sale. So it took any row whose hold had the sale's second, or its amount within 180 s.
For a repeat it took any row of its amount whose message had never come, unless [field 37 differed](iso-repeat-taken-for-any-row-of-its-amount.md).

**Fix.** The edge works that ID out from the sale's fields 11, 32 and 41. The archive takes only rows with that name, as the ledger does while it remembers them, or with the sale's retrieval number.

**Test.** `a_sale_is_declined_for_its_own_row_and_for_no_other_of_its_second_or_its_amount`, and `test_a_sale_is_posted_although_a_forgotten_row_had_its_second_and_its_amount`.
