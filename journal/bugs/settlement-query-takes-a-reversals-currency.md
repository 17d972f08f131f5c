# The settlement query took an account's currency from a reversal

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of settlement.

**How it showed.** A yen account had one full reversal that named euros. The query then added its 50,000 yen to 1,000 euro cents, without an error.

**Cause.** The query took the highest code that any change which moved money had named. The ledger checks that code for every such change but a reversal in full.

**Fix.** Those reversals no longer count toward the currency. The opening alone would not do, as it may have expired.

**Tests.** `test_payments_that_name_no_currency_are_in_that_of_their_account`, and `settlement/settlement_query_takes_a_reversals_currency.py`.

**Cost.** None.
