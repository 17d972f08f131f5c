# A blocked card learned a new balance from a sale that its hold covered

Severity: security. Status: fixed. Date: 2027-01-10.

**Found by** an independent test of the clients on real processes.

**How it showed.** A card with an open hold was blocked, and its account was credited. An 0200 of 0.01 within the hold was approved, as it should be, and field 54 had the new balance.

**Cause.** The edge took every `ok` to a blocked card's request for the repeat of an answer from before the block. But the ledger approves what a hold covers without asking about the block.

**Fix.** An approval that took no new money carries no balance for a blocked card. Only an approval that took some must be from before the block.

**Rejected.** Comparing the decision's position with that of the card's read would tell a repeat from a new answer. Sending the sale twice would then disclose the balance.

**Test.** `testing/regressions/cards/blocked_card_learns_a_new_balance_from_a_covered_sale.py`.

**Cost.** The repeat of a covered sale from before the block lacks field 54, as that of an advice does.
