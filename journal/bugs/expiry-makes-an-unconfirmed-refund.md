# After an expiry, a reversal was listed as an unconfirmed refund

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of clearing. Release 0.3 has it too.

**How it showed.** `archive expire` removed a sale and left its reversal. `exceptions --unconfirmed` then listed a refund.

**Cause.** The list summed what a step's events had moved, which is right only if the archive has them all.

**Fix.** It takes what the step stands at from the ledger's own rules. A reversal alone leaves nothing standing.

**Tests.** `test_a_reversal_whose_sale_has_expired_is_no_unconfirmed_refund` and `clearing/expire_makes_an_unconfirmed_refund_of_a_reversal.py`.

**Cost.** None.
