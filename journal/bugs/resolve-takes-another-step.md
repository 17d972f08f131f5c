# `resolve` gives a row another step although its own is free

Severity: wrong money. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of 7e280f46 on real processes. We had [left it as a lead](dismissal-ends-another-exception.md).

**How it showed.** A row for `P01` was an `id_conflict` because it had been dismissed on an unknown card. A person gave it `P02`, and its late advice for `P01` was posted beside it.

**Cause.** `resolve` allowed any step for a conflict, in case the network had used one ID for two purchases. But then the row's own step is taken, so the exemption helped only where it did harm.

**Fix.** The exemption is gone. That check rests on the archive, which may lack the purchase, so the ledger also has Rule 14 ([the decision](../decisions/a-moved-row-still-counts.md)): it refuses to move a row whose step a message has posted, and a message that comes after the move is an `id_conflict`.

**Tests.** `clearing/resolve_takes_another_step_though_its_own_is_free.py`, and the dispute "a row and its advice" in `testing/purchases`.

**Cost.** None.
