# A dismissal ends another exception of its row

Severity: wrong answer. Status: open. Date: 2027-01-09.

**Who found it.** An independent test of 0de3dcbb.

**How it showed.** Dismissing a copy dropped its original on an unknown card, with exit code 0, if an edge had sent the copy or it was an `id_conflict`. Release 0.3 has only the second case. After a change of key, an edge also listed a dismissed row again.

**Cause.** `dismiss_under_keys` dismisses both keys, and `vet_dismissal` seeks neither twin. `event_by_card` knows only the card's new ID.

**Fix.** None was tried yet.

**Tests.** The README's known issues name the three scripts.
