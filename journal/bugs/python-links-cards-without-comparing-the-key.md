# Python linked and read cards without comparing its key with the ledger

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Found by** an independent test of clients and connectors.

**How it showed.** A program that ran across `card change-key` called a linked card unknown, and linked it to another account. In a cluster whose cards were all linked from Python, an edge with a wholly wrong key started, and made that key the cluster's.
Both let a blocked card pay. Besides, a card's number of 16 digits passed for its ID, and went into the log.

**Cause.** `link_card` and `read_card` took bare bytes, so they had no key to compare or register. The guard against a number looked only at the length.

**Fix.** An ID from `card_id` or `find_card` is still `bytes`, but remembers its key's fingerprints. With one, `link_card` registers the key as the other tools do, and `read_card` compares it. Digits alone are refused as an ID.

**Rejected.** A new call that takes the key would leave every existing program as it was.

**Test.** `test_another_key_is_refused_everywhere`, `test_a_change_of_key_keeps_links_blocks_and_purchases_and_the_old_file_serves_meanwhile`, and in `testing/regressions`: `outdated_key_in_python_links_and_misses_cards.py`,
`cards_linked_from_python_let_a_wrong_key_take_over.py` and `python_takes_a_card_number_for_its_id.py`.

**Cost.** A link takes three round trips, not one.

**What remains.** An ID that was stored as plain bytes cannot be checked, and nor can one that is given to `card link --card`.
