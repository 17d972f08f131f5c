# The second of two equal refunds of a purchase got `94` after the first one's row

Severity: wrong answer. Status: fixed.

**How it showed.** A purchase had two refunds of 10.00, which both quoted it and had its retrieval number. The first had its row. The second, a new 0200 or 0220, then got `94`, with no fault and no lost message.
A tester who tried to break [an earlier fix](row-and-completion-with-different-names.md) found it on real processes. That fix had caused it.

**Cause.** A refund was matched to any row with its retrieval number and amount, for the sake of one whose advice is lost. Nothing asked whether what it quotes can be that advice or its request.

**Fix.** It is not matched so if it quotes a purchase that is known. What it quotes must be a pending refund, or be no earlier than what the row names, or be unknown and up to 180 s before that. The archive does the same.

**Test.** `test_a_second_equal_refund_of_a_purchase_is_credited_after_the_row_of_the_first` in `testing/end_to_end/test_clearing.py`.

**Cost.** A refund is credited beside its row, as it was before that fix, if both its 0100 and its advice are lost, the row names the advice, and that was sent over 180 s later.
So is one whose 0220 quotes the purchase while its row names its 0100. That is [an open bug](refund-advice-that-quotes-its-purchase.md).

**Limits.** The second still gets `94` if the first had only a row, and was sent within 180 s of a purchase whose hold a completion has ended. So it does at an edge without an archive, once the first one's row is forgotten.
