# An 0120 for 0 got `00` and left its hold

Severity: wrong hold. Status: fixed on 2027-01-08.

**How it showed.** A fuel pump held 7,500 and sold nothing. Its approved 0120 for 0 got `00`, and the 7,500 stayed held.

**Cause.** The edge took every approved 0120 for 0 for the advice of a verification, and never sent it to the ledger.

**Fix.** One that has a life-cycle ID and a currency is its step's advice, unless field 25 or 39 says that it is a verification's. If it was one after all, it finds nothing under its ID, and moves nothing.

**Also found.** A message with field 51, but neither field 6 nor field 49, was debited field 4 in the billing currency. That was left from the time when the currency was optional. It gets `30` now.

**Tests.** `test_an_approved_advice_for_nothing_ends_its_hold` and `test_an_amount_without_a_currency_of_its_own_is_not_taken_for_the_billing_amount`.
