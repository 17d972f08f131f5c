# A hold of zeros joined an account's postings into one purchase

Severity: wrong money. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of settlement.

**How it showed.** A gateway gave the nil UUID for "no hold". The settlement query paid sales of 1,000 and 7,000 to the first one's merchant. Once a day of the archive had expired, the second sale's late reversal was `too_old`.

**Cause.** The ledger finds no such hold and approves the posting, but its record keeps the zeros. The query took them for a purchase, and a late request demanded that the archive reach back to their time, 1970.

**Fix.** Both take zeros for no hold, as [`clear` and the edges do](row-with-an-id-of-zeros-is-posted.md). We changed the readers and not the record, so archives that already have such postings come out right.

**Tests.** `clearing/postings_with_a_hold_of_zeros_are_one_purchase.py`, which shows both.

**Cost.** None.
