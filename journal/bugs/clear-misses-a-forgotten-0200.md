# A 0200 that came during a long run, and was forgotten, was posted again by its row

Severity: wrong money. Status: fixed.

**How it showed.** A row was looked up, its 0200 came, and the idempotency table forgot that before the row was sent. The card paid twice. So it did if a repeat came instead, with a time over 180 s later.

**Cause.** A timely 0200 leaves no mark on its account, since there are too many. The ledger looks it up when its row comes, and took a forgotten name for one that had never come.

**Fix.** Under the fifth rules a debit counts as a completion if it is a repeat, or comes after its retry window. Any other came within that window. So a row is refused if the name of its 0200 is forgotten
and it was looked up before that window ended (`may_have_forgotten_debit` in `ledger/src/rules.rs`). No name is forgotten within its window, so the next lookup gets past this.

**Test.** The last three in `ledger/tests/ledger/cleared_holds.rs`.

**Cost.** One more search of history for a batch with such a row, or with an account that has had a repeated 0200 during the run.
