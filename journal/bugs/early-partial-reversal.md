# A partial reversal that came first was lost, and one without field 28 gave the fee back

Severity: wrong money. Status: fixed.

**How it showed.** A `reverse_part` that overtook its debit said `nothing_to_reverse` for good, also when it was sent again. One that did not repeat the fee left 3,000 of 3,200.

**Cause.** The decline was remembered, but the debit did not look for it. The edge took the fee from the reversal.

**Fix.** By the third rules a debit is reduced at once by the partial reversals under its ID. The edge also says which amount a reversal replaces, and what the debit had beyond that stands. `cap_hold` does the same for a hold.

**Test.** `a_partial_reversal_that_comes_first_reduces_its_debit_but_not_by_earlier_rules`; `every_order::a_withdrawal_with_a_fee_and_partial_reversals_that_leave_it_out`.

**Cost.** A rule of the ledger changed, and with it the checker's, the audit's and the tests' models.
