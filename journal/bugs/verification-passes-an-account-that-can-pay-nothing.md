# A verification passed an account on which every payment was declined

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of an issuer's controls.

**How it showed.** With a payment cap of 0, a used-up daily cap or no funds, `verify` said `ok`. The manual says that it tells whether a payment would be declined whatever its amount.

**Cause.** It asked only about the bars that have no amount: a closing, a block, a freeze and arrears.

**Fix.** Under rules 9 it asks whether a payment of one minor unit would be approved.

**Rejected.** Narrowing the manual's sentence to fit the code.

**Cost.** A card whose account has nothing available now fails its verification, with `51`.

**Test.** `a_verification_is_declined_if_every_payment_would_be`. On real processes: `testing/regressions/purchases/verification_passes_an_account_that_can_pay_nothing.py`.
