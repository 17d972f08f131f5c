# The settlement query paid a sale to its reversal's merchant

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of settlement.

**How it showed.** A switch filled field 42 of a partial reversal with zeros, and that overtook its advice. The query gave the sale to `000000000000000`, as that of release 0.3 does.

**Cause.** It took the merchant from a purchase's first change of any kind. A reversal need not repeat the merchant, and a decline is no part of what stands.

**Fix.** No reversal names the merchant. A message that was declined or has no amount does so only if no other names one. Changes of one slot go by their places.
We read the other columns again. The currency and the test for a purchase that is cut off use all changes, and the changes of one ID name at most one hold.

**Tests.** `test_no_reversal_or_decline_takes_a_sale_from_its_merchant` tries every order. `settlement/settlement_query_takes_a_reversals_merchant.py` is the first case.

**Cost.** The query needs the column `class`, which older files lack, so it now reads every file's schema first.
