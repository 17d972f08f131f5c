# A clearing row was taken for another sale with its trace number

Severity: wrong money. Status: fixed.

**How it showed.** A terminal used a trace number twice within 180 s for one card and amount, and the second sale never arrived. Its row was `posted_before`, although it had another retrieval number.

**Cause.** A message with the same fields and a near time counted as a repeat, whatever field 37 said.

**Fix.** It counts only if the row has no retrieval number, or its purchase has none, or one of them is the row's (`archive/src/purchase.rs`). Without numbers, [the first sale's own row](clear-takes-one-posting-for-two-rows.md) tells.
With neither, the bytes are those of a row that quotes a lost repeat of the one sale, which must not be posted.

**Test.** `test_a_row_is_not_taken_for_an_earlier_sale_with_its_trace_number`, in `testing/end_to_end/test_clearing.py`.

**Cost.** The column `retrieval_number` must be field 37 or empty. If it is something else, a row that quotes a lost copy of its message is posted as another purchase.
