# Python's `with_annotations` dropped a card's block

Severity: wrong money. Status: fixed.

**How it showed.** `with_annotations(card_blocked=True).with_annotations(currency=978)` had its payment approved.

**Cause.** Each call replaced all annotations.

**Fix.** A call keeps what it does not name.

**Test.** `testing/end_to_end/test_cards.py`.

**Cost.** A currency or a category can no longer be taken off a client. Use the one that it was made from.
