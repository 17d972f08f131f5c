# An offline sale ends the hold of another purchase with its retrieval number

> Closed on 2027-01-08 by [the life-cycle ID](../decisions/purchases.md). `test_a_retrieval_number_that_is_used_again_ends_no_other_hold` in `testing/end_to_end/test_ambiguities.py` shows it.

Severity: wrong money. Status: closed.

**How it shows.** A merchant gives two purchases of one card the same field 37, while the first is still held. The second is an 0220 that quotes nothing, and has that hold's very amount, or `06` in field 25, or field 38 if the hold has had an 0120. It ends the first one's hold.

**Cause.** It came with [the fix for completions that quote nothing](iso-completion-with-its-holds-retrieval-number.md), without which the card pays twice for one purchase.

**What was tried.** [It is fixed](iso-constant-retrieval-number.md) for a 0200, for other amounts and approval codes, and where two 0100s have the number.

**Proof that no fix is possible.** In a second history the 0220 completes the hold. The bytes are the same, and the hold must end only there. To refuse the 0220 would leave the money unposted in both.

To link nothing by the amount alone would narrow this further, but would post an 0220 beside its row again, which is worse than a hold that ends early. [The rows](clear-takes-one-posting-for-two-rows.md) of two such purchases are no longer taken for one.

**Test.** `an_offline_sale_leaves_the_hold_of_another_purchase_with_its_retrieval_number`, in `crates/edge/src/iso8583/purchase_tests/open_bugs.rs`, is expected to fail.
