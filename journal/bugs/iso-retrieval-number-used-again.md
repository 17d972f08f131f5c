# A sale ends the hold of another purchase with its retrieval number

Severity: wrong money. Status: open.

**How it shows.** A merchant gives two purchases of one card the same field 37, while the first is still held. The second one's 0200, or its 0220 that quotes no open hold, ends the first one's hold.
`clear` then takes that hold's row for posted, so the card pays once for two purchases of one amount.

**Cause.** It came with [the fix for completions that quote nothing](iso-completion-with-its-holds-retrieval-number.md), without which the card pays twice for one purchase.

**Proof that the messages cannot tell.** In a second history the sale completes the hold. The bytes are the same, and the hold must end only there. A field 37 of zeros links nothing.
A clearing file that has a row for each could tell, which was not built.

**Test.** `a_sale_leaves_the_hold_of_another_purchase_with_its_retrieval_number`, in `crates/edge/src/iso8583/purchase_tests/open_bugs.rs`, and
`test_a_row_is_posted_although_a_sale_has_used_its_retrieval_number_again` are expected to fail.
