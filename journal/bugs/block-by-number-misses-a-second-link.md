# A block by number missed a card's second link

Severity: wrong money. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of the fix for cards that lead to two accounts, on real processes. Release 0.5 has it too.

**How it showed.** Two links crossed a change of key, and led to the same account. `card block` said `ok`, and a lookup said `blocked`, but a payment by the newer ID was approved.

**Cause.** The command blocked the one ID that stands for the number. A payment by a stored ID reads only that ID's link.

**Fix.** `card block` blocks every ID that the number has, and `card unblock` frees all that lead to its account. The command fails if any of those requests does. A block by ID, as over HTTP, still concerns that ID alone.

**Tests.** `cards/block_by_number_misses_a_cards_second_link.py`.

**Cost.** One more request for each further link.
