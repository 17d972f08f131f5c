# The repeat of a refund's advice credited the refund again, if it had another amount

Severity: wrong money. Status: fixed.

**How it showed.** A 0200 refunded 10.00. Its 0220, for 9.00, got `94`. The 0221 had a new field 7, and got `00`, so 19.00 were credited. A tester of the clients found it on real processes.

**Cause.** A repeat of the same kind and another amount counts as another payment. The advice of a sale is of another kind than its request, but that of a refund is not.

**Fix.** The amount no longer tells two refunds with one name apart, under the sixth rules and in the archive. The later to arrive is refused.

**Test.** `a_refund_is_credited_once_if_the_repeat_of_its_advice_has_another_amount_and_a_new_time`.

**Cost.** Where a terminal uses a trace number for two refunds of one card, without different retrieval numbers, the second is [taken for the first](iso-fresh-repeat-with-a-reused-trace-number.md) if it comes only as an 0221.
At first [a 0201 was too](iso-refund-taken-for-another-of-its-trace-number.md).
