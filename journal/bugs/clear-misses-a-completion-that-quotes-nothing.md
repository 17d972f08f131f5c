# A row was posted beside a 0220 that had only its retrieval number

Severity: wrong money. Status: fixed.

**How it showed.** A 0220 that quoted nothing overtook its 0100, or the 0100 was lost. The row named the 0100, and was posted too. A refund was credited twice in the same way.

**Cause.** `clear` linked such a 0220 to a row only if it had ended an open hold.

**Fix.** History is searched by the retrieval numbers of the rows and of their holds too. A 0220 that has kept the hold from being placed is the row's posting. Any other later posting with that
number and the row's amount, which has neither a hold nor a row of its own, has the row declined as `posted_otherwise`.

That goes for a hold that stays open too, as it does when such a 0220 has a tip and no approval code. Rows of open holds are not looked up, so under the fifth rules the hold notes
the posting, and the ledger then refuses its row until it has been. A 0200 counts only with the hold's very amount.

**Test.** `test_a_row_is_not_posted_again_if_a_0220_that_quotes_nothing_has_overtaken_its_hold` and the two tests after it, in `testing/end_to_end/test_clearing.py`.

**Cost.** Up to one more pass over the feed, and a search for each batch with such an open hold, whose row is in doubt without history. If a terminal uses one number again, a sound row may be declined until the other sale has had its row.
