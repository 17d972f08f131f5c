# An unknown card's exception never closed after a change of the card key

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

An independent test of clearing found it (`testing/regressions/purchases/unknown_card_exception_never_closes_after_change_key.py`). The row was posted and stayed listed as money that had not moved, and an advice
could not be applied at all.

**Cause.** The exception has the card's ID under the old key, and the link is made under the new one. Only the card's number leads from one to the other, and nothing stores that.

**Fix.** `card link`, `card import` and `clear` have the number. If an exception names one of its other IDs, they leave a forwarding link, which only the list of exceptions reads.

**Rejected.** Linking the old ID itself. An edge with an outdated key would find that link, and miss a block on the real one.

**Test.** `test_an_unknown_cards_exception_finds_its_account_after_a_change_of_key`.

**Cost.** One row of `account_memory` for each such card. An edge leaves no forwarding link, so a card that it links needs one of those commands.
