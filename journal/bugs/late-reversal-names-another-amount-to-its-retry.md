# A late reversal named an amount, and its retry named none

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test left it as a lead, and a test of the ledger showed it.

**How it showed.** An `authorize` was declined, and an event placed a hold under its ID. Once the ID was forgotten, `reverse` ended the hold and named the amount. Its retry, answered from the archive, named none. The money was right.

**Cause.** The reversal of an `authorize` names no amount, even if that was declined. But a late request told the ledger only of a request that had something to give back.

**Wrong guess.** We first staged an advice in place of the hold, on real processes and on the ledger, and saw nothing: its posting makes the declined request count. The fix that we had drafted, to count only approved requests, would have broken that case.

**Fix.** Beside events, a late request tells of a declined `authorize` too, with nothing to give back. No rule of the ledger changes.

**Tests.** `a_late_reversal_of_a_hold_beside_a_declined_payment_names_one_amount_to_its_retry`.

**Cost.** None.
