# The reversal of a lost payment gives back the repeat of another with its trace number

> Closed on 2027-01-08 by [the life-cycle ID](../decisions/purchases.md). `test_a_trace_number_that_is_used_again_names_no_earlier_purchase` in `testing/end_to_end/test_ambiguities.py` shows it.

Severity: wrong money. Status: closed.

**How it shows.** A terminal uses a trace number twice for one card, within 180 s, or within a day if the second has a retrieval number. The first message is lost, and the second comes only as its repeat. While their IDs are remembered,
the first one's reversal gets `00` and gives back the second, whatever its amount and retrieval number. A tester of the ISO 8583 fixes found it on real processes. d9d9461a has it too.

**Proof that no exact fix is possible.** In a second history there was one payment, and the repeat with its new time has taken the place of the lost first copy. Its reversal may have a retrieval number of its own, and its field 4 may differ
from what was debited, since a full reversal need give no amount and need not repeat the fees. The ledger gets the same requests, and must give the repeat back.

**What was not tried.** The reversal could carry its amount to the ledger, which would pass over a repeat that differs in both. That was not built: it leaves the debit standing in the second history, which takes only one lost message and
no trace number that is used twice. [A late reversal](iso-late-reversal-of-another-payment.md) is refused in this doubt, as it always was.

**Test.** `the_reversal_of_a_lost_sale_leaves_the_repeat_of_another_with_its_trace_number`, in `crates/edge/src/iso8583/purchase_tests/open_bugs.rs`, is expected to fail.
