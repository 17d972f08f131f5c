# Python's `block_card` called a linked card unknown under an outdated key

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of this round's changes to cards.

**How it showed.** After a change of the key, a program with the old one got `unknown_card` for a new card, which stayed unblocked.

**Cause.** [An earlier fix](python-links-cards-without-comparing-the-key.md) compared the key for reads and links, and left out `block_card` and `unblock_card`.

**Fix.** Both compare the key if the card is unknown, and raise `wrong_card_key`. Comparing first would have made every block depend on the fingerprints'
shards.

**Tests.** `test_a_change_of_key_keeps_links_blocks_and_purchases_and_the_old_file_serves_meanwhile`, and `cards/python_blocks_no_card_with_an_outdated_key.py`.

**Cost.** One more round trip for an unknown card.
