# Responses said that something was done which was not

Severity: wrong answer. Status: fixed.

**How it showed.** An 0120 without room got `00` and held nothing. The late reversal of an increment got `25` while it stayed held. A decline with an amount of 0, an inquiry with a fee and an advice with `Y1` got `00` with that part ignored. Field 54 showed a blocked card's balance, and called euros yen.

**Cause.** Each was a shortcut in the edge: a decline that counted as harmless, a refusal replaced by an earlier answer, any unknown code read as a decline, and a balance that went by the outcome and the message.

**Fix.** They get `65` and `12`. Declines are listed as approvals are, and other codes and untaken fees get `12`. Field 54 is left out for a blocked card, and the account's currency is read where the ledger has not checked the message's.

**Test.** In `cases`: `an_advice_for_which_there_is_no_room_is_not_acknowledged`, `the_reversal_of_a_forgotten_increment_is_refused`, `no_part_of_a_message_is_ignored`, `a_balance_has_its_accounts_currency_and_is_kept_from_a_blocked_card`.

**Cost.** A full reversal takes one more read. Without an archive, the late reversal of a hold that has ended gets `12` and no longer `25`.
