# An unreadable advice was listed in the wrong currency, and a refund as a purchase

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of ISO 8583.

**How it showed.** `exceptions` listed a sale of 850,000 rupiah as 850,000 euro cents, and a refund among the purchases. That list is all that tells a person what to post by hand.

**Cause.** The edge paired field 4 with the currency of field 51, and never looked at the processing code.

**Fix.** It shows field 6 with field 51 if both can be read, and otherwise field 4 with field 49. A refund's processing code makes it a refund.

**Tests.** `an_unreadable_advice_is_shown_with_its_amounts_own_currency_and_its_direction`, and `purchases/unreadable_advices_are_summed_wrongly.py`.

**Cost.** Exceptions that were recorded before stay as they are, and a repeat of one is listed beside it.
