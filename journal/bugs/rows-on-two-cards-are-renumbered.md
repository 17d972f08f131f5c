# Equal rows without a step on several cards are renumbered, and one is posted wrongly

Severity: wrong answer. Status: open. Date: 2027-01-09.

**Who found it.** The second independent test of the new names for rows without a step. Release 0.3 passes these scripts.

**How it showed.** Equal `partial` rows were on an unknown card and a linked one. After the unknown number was corrected, the unchanged row was posted again.
And of two equal refunds that had been dismissed as unknown cards, one was credited once both cards were linked to one account.

**Cause.** `Names::name` numbers equal `partial` rows by the order of their cards, and equal final rows by account. A correction or a link changes those
numbers.

**Fix.** None has been tried. The new names stay, since the old ones posted an unchanged row twice in plain use. But a row's name still depends on its
neighbours, and mending three such cases caused others, so the rule itself must change.

**Tests.** `found/corrected_card_posts_its_neighbour_twice.py`, `found/linking_cards_credits_a_dismissed_refund.py` are expected to fail.

**Cost.** None.
