# A repeat with a new field 7 debited twice

Severity: wrong money. Status: fixed.

**How it showed.** A 0201 that differed from its 0200 only in field 7 was a new payment.

**Cause.** The time is part of the ID, and the repeat digit was dropped.

**Fix.** A repeat first asks `find_original`, which looks under each of the 180 seconds before. It leaves a pointer, so that an original which comes later, and whatever quotes either, goes by the same ID.

**Test.** Every test in `every_order`, with `NewTimes` and `RepeatsFirst`; `a_trace_number_may_be_used_again_for_a_new_payment`.

**Cost.** Each repeat takes one more request, which counts as 100 authorizations. An ID with a whole second takes the ledger's longer path, with about eight more lookups. A message with a retrieval number takes up to seven more bytes of `id_memory`. Refusing unknown repeats was rejected: a repeat is often the only copy that arrives.

**A bug in the first fix.** If a terminal used a trace number twice on one card within 180 s, and the second original was lost or overtaken, its repeat got the first payment's answer, and its reversal undid the first payment. The search now passes over a request with another amount or retrieval number, of which the stored response keeps 16 bits. Two payments that differ in neither cannot be told from a repeat. The test is `a_repeat_is_not_taken_for_another_payment_with_its_trace_number`.
