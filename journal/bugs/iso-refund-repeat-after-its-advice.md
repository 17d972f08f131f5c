# The repeat of a lost refund is credited beside its advice, if that has another amount and comes first

> Closed on 2027-01-08 by [the life-cycle ID](../decisions/purchases.md). `test_a_refund_whose_repeat_follows_its_advice_is_credited_once` in `testing/end_to_end/test_ambiguities.py` shows it.

Severity: wrong money. Status: closed.

**How it shows.** A refund's 0200 for 3.00 is lost. Its 0220, for 2.50, arrives. Then comes the 0201, for 3.00, with a field 7 that is 15 s later than the advice's. Both get `00`, so 5.50 are credited. With equal amounts it is credited once.
A tester who tried to break the fixes for wrong money found it on real processes. The developer of ba5803db had named it as a cost. d9d9461a has it too.

**Cause.** The search for the original of a 0201 assumes that no advice comes before it (`repeats_a_request`, in `crates/ledger/src/idempotency/repeats.rs`). So it takes an earlier refund of another amount for another refund.

**What was tried, and why it was undone.** [An earlier fix](iso-repeat-of-a-refunds-advice.md) let no amount tell two refunds with one name apart, so at ac3c989d this 0201 got `94`.
But so did the 0201 of [a second refund with the same trace number](iso-refund-taken-for-another-of-its-trace-number.md). Its reversal then took back the first refund, or its row was never credited.
ba5803db therefore compares the amounts again for the repeat of a request, which opened this case again.

**Proof that no exact fix is possible.** In a second history the 0220 is an offline refund of 2.50. The terminal uses its trace number again for a refund of 3.00, whose 0200 is lost. The two messages that arrive have the same bytes, and 5.50 are due.

**A narrower attempt.** The ledger was made to note which refunds had come as advices, and to refuse a 0201 of another amount only within 180 s after one of those. That gave this case its 2.50, on real processes too.
But it made the proof's second history wrong: after an offline refund with the same trace number, a true 0201 got `94`, and its reversal took back the first refund. It also did nothing once the advice was forgotten.
So it only moved the wrong money, and was not kept.

**Test.** `the_repeat_of_a_lost_refund_is_not_credited_after_its_advice_of_another_amount`, in `crates/edge/src/iso8583/purchase_tests/open_bugs.rs`, is expected to fail.
