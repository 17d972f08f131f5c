# A card that was linked on both sides of a change of key passed its block

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Found by** an independent test of the operator's tools.

**How it showed.** The key changed during a batch of `card import`, and `card link` gave one of its cards to another account. Both succeeded. A block reached only the newer link, and a running edge paid through the older one.

**Cause.** The two links are rows of different shards, so nothing can refuse the second. The import compared its key only before a batch. A card went by its newest link, which an older file cannot find, and an edge read its file again only for an unknown card.

**Fix.** A card goes by its oldest link, so a block reaches every file. One whose links name different accounts counts as blocked. An edge reads its file once a second. The import compares its key after each batch too, and fails if it has changed.

**Rejected.** Claiming the card under every older key as well would refuse the second link, but would let a leaked old key reveal new cards, which is what a change is for.

**Test.** `of_two_links_the_older_stands_and_is_blocked_if_they_lead_to_different_accounts`, `test_an_import_that_a_change_of_key_has_crossed_fails`, and `testing/regressions/cards/card_import_beside_change_key_links_a_card_twice.py`.

**Cost.** Such a card must be replaced.

**What remains.** Two single links that cross a change within one round trip both say `ok`. Until the card is blocked, an edge with only the old key serves its older link.
