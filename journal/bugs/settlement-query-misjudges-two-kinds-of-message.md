# The settlement query took a lowered hold's merchant, and lost a declined payment's

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [the fix for reversals' merchants](settlement-query-takes-a-reversals-merchant.md).

**How it showed.**

- An 0420 that lowered a hold had zeros in field 42, and overtook its 0120. The whole sale went to `000000000000000`, as in release 0.3.
- A hold or an authorization was declined, the network approved it in our place, and its clearing row named no merchant. The sale was summed under null. That fix had caused this.

**Cause.** The edge sends a hold's partial reversal as an advice below 0, and the query left out only the class `reversal`. And it left out declined plain requests altogether, where it ranked declined events last.

**Fix.** One rule now covers plain requests and events: a message that takes something back names no merchant, and a declined one ranks last. The fix removes a condition and adds one.

**Tests.** `settlement/settlement_query_takes_the_merchant_of_a_holds_partial_reversal.py` and `settlement/settlement_query_loses_the_merchant_of_a_declined_payment.py`.

**Cost.** None.
