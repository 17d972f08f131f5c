# `resolve --new` posted a doubted row beside its own advice

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of clearing left it as a lead, which we then staged.

**How it showed.** An advice had posted 700, and a person had posted another row of its ID elsewhere. The advice's own row was then `id_conflict`, as it might have been a version of that one. `--new` took another 700.

**Cause.** `resolve` took every conflict to mean that the row's own step is taken. Since the ledger doubts rows, that step may be free.

**Fix.** If the purchase's record would take the row, `--new` applies it under its own ID and step, as it does for a cause that can pass.

The first fix left out a row without a step unless its step had posted something, so an advice that came after `--new` was still posted beside it. An independent test of the edges found that. Any purchase that the archive has whole, and that has no plain hold, may yet get a message, so the exclusion is gone.

**Tests.** `clearing/resolve_new_posts_a_doubted_row_ahead_of_its_advice.py` and `test_a_row_that_is_in_doubt_only_for_a_resolved_one_is_not_posted_beside_its_advice`.

**Cost.** One more look-up in the archive.
