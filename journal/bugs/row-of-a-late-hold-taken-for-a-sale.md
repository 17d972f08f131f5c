# The row of a late hold was taken for a sale with its trace number

Severity: wrong money. Status: fixed.

**How it showed.** An 0100 came after the retry window, and after a 0200 with its trace number and amount. Its row was `posted_before`, and was never debited. A tester of the ISO 8583 fixes saw it with a fuzzer on real processes.

**Cause.** [Such a hold is now looked up](row-names-a-lost-increment.md), and history took any 0200 with the row's trace number for a copy of what the row names.

**Fix.** If the row names a hold that was approved and was no repeat, a 0200 with an earlier field 7 is another purchase.

**Test.** `the_row_of_a_hold_is_not_taken_for_an_earlier_sale_with_its_trace_number` in `crates/admin/src/clear/completions.rs`.

**Cost.** None is known.

**Limits.** A 0200 of that amount with a later field 7, and no other retrieval number, is still taken for the row. It has the bytes of a completion that [quotes nothing](iso-message-that-quotes-nothing.md) and keeps its hold's trace number.
