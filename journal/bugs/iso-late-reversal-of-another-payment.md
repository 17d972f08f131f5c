# A late reversal of a lost payment gave back another one with its trace number

Severity: wrong money. Status: fixed.

**How it showed.** A sale of 10.00 was lost. One of 20.00 had its trace number, and came only as its 0201. After the retry window the first one's 0420 got `00`, and gave back 20.00, even if it had another retrieval number.
A tester who tried to break [an earlier fix](iso-late-reversal-after-a-repeat.md) found it on real processes. That fix had caused it.

**Cause.** The edge sent the reversal under the ID of the next repeat with its name, and compared neither amounts nor retrieval numbers.

**Fix.** A late reversal or advice of a decline goes to such a repeat only if it gives that one's amount and no other retrieval number, or gives no amount and that one's number. Otherwise it gets `12`, as it did before that fix.

**Test.** `a_late_reversal_does_not_give_back_a_repeat_with_another_amount_or_retrieval_number`, in `purchase_tests/far_repeats.rs`.

**Cost.** A true late reversal is refused if it quotes the lost first copy, and has a retrieval number of its own or another amount: without the fees, say, or of a partial approval. It must then quote the repeat.

**Limits.** [Within the retry window](iso-reversal-of-a-lost-namesake.md) nothing is compared. Nor does anything tell two payments with one amount and no retrieval number apart.
