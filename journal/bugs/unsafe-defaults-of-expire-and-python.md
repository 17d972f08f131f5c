# `archive expire` asked nobody, and Python let a blocked card pay by default

Severity: lost data. Status: fixed on 2027-01-10.

**How it showed.** A review of the defaults found both. One mistyped date removed history for good. A Python program that found a card and paid on its account was approved despite a block, unless it remembered `card_blocked`.

**Cause.** In both the safe way took an extra step.

**Fix.** `archive expire` says what would go, and needs a typed yes or `--yes`. `authorize_by_card` and `place_hold_by_card` find the card and pass on its block. They do not decline by themselves, since the retry of an approved payment must get its first answer.

**Test.** `archive/expire_removes_history_without_consent.py`, and `testing/end_to_end/test_cards.py`.

**Cost.** Scheduled expiries need `--yes`. A card's events in Python still need `card_blocked`.
