# A payment that was decided as `unknown_card` was approved when it was retried

Severity: wrong answer. Status: fixed.

**How it showed.** Pay with a card that is not linked, link it, and retry: over ISO 8583 and HTTP alike. A link to an unknown account had the same fault.

**Cause.** The answer to a read was passed on as the payment's decision, and nothing remembered it.

**Fix.** It is a refusal: `14` without field 63, or status 409.

**Test.** `test_what_an_unknown_card_or_account_stops_is_refused_and_not_decided`.

**Cost.** HTTP callers get 409 where they got 200.
