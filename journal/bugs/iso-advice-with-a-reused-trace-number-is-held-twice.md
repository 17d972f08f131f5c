# An 0121 with the trace number of a completed advice was held twice

Severity: wrong money. Status: fixed.

**How it showed.** An 0120 for 30.00 was completed. A minute later an 0121 for 20.00 had its trace number, and quoted an 0100 that never came. It got `00`, and 40.00 was held.

**Cause.** It took the earlier advice's ID, and placed the hold that it quoted. That hold went by the same ID, so the advice was then added to it as the advice of another.

**Fix.** An advice is not added to a hold that it has placed itself. 20.00 is held, as it is while the earlier hold is open. It got `94` for that at first, and [now gets `00`](iso-refused-advice-holds-money.md).

**Test.** `an_0121_of_another_amount_is_not_approved_as_an_earlier_advice_with_its_trace_number`.
