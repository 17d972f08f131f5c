# A few ISO 8583 messages are still matched wrongly

Severity: wrong money. Status: open.

**How it showed.** By reasoning about the orders that `every_order` leaves out. Each has a test in `crates/edge/src/iso8583/purchase_tests/open_bugs.rs` that is expected to fail.

No fix is possible from these fields, since the same bytes are right for another purchase:

| Case | What happens |
| --- | --- |
| The advice of an increment that has not arrived, for exactly the amount of its hold, or for less with `10` | It is taken for the hold's own: approved it becomes the hold's amount, and declined it ends the hold. |
| An 0120 with a name of its own, whose amount is not the one that its 0100 asked for, without `10` in field 39 | It is taken for the advice of a lost increment, and both amounts are held until the completion. |
| The advice of an increment that has not arrived, without field 90 | It is a hold of its own, until it is reversed or expires. |
| A 0200 or 0220 that does not quote its 0100 | It is debited once, but the hold stays until it expires. |
| An account without a currency | It takes any currency at face value. Refusing would stop every account that was opened so, and adopting the first currency could adopt a foreign one. |

These have a fix that was not built:

| Case | What happens | What it would take |
| --- | --- | --- |
| A repeat with a new field 7 that is over 180 s later, or whose original is forgotten | It is a new payment. | An index of the archive by the rest of the name. |
| A hold's partial reversal overtakes an increment that it counts, and leaves no more than the hold has, or the increment is a 0100 | The increment is held in full until the completion. | The hold would keep what it still expects, as it does when a reversal that leaves more overtakes an advice. A reversal whose field 4 is not the hold's total would then swallow a real increment. |
| A reversal quotes an 0120 which itself quotes an increment, and only an archive still knows that 0120 | It gets `25`, and the increment stays held until the completion. | The feed would say which increase an advice stands for. |
| An 0220 quotes an increment that has not arrived, was declined, or is forgotten with no archive | It is debited once, but the hold stays until it expires. | A hold would keep the names of its increments, and a late increment would end its hold. |
| A hold's partial reversal leaves out the fee | The fee is no longer held. The completion still debits it. | A hold would keep its fee apart from its amount. |

Matching by the retrieval number in field 37 could help with a completion that quotes nothing, where a network keeps that number. It was not tried.
