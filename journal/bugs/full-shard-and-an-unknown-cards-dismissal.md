# A full shard missed an unknown card's dismissal

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [the fix that has every shard keep such a dismissal](dismissal-of-an-unknown-card-is-missed.md).

**How it showed.** With one shard's `account_memory` full, finalizing exited with 0, and that shard posted rows that release 0.3 had dismissed. And `resolve --dismiss` said that nothing was done, although the other shards then answered `id_conflict`.

**Cause.** `mend_marks` dropped the shards' answers, and told them only of cards that had no mark. No request spans two shards, and a choice is never taken back.

**Fix.** Each binding tells every shard again. If one is full, finalizing fails and `archive expire` passes no such dismissal, as for any choice that waits for memory. `resolve` now says what it has left behind.

Since release 0.5, `clear` and `resolve` refuse to run while any such choice waits for memory, and a migrated or restored shard takes no such event meanwhile. A refused dismissal stays listed, and the shards that had room can only leave its event to a person. The manual says so. Asking each shard for room first would only narrow that, and was not built.

**Tests.** `clearing/finalizing_on_a_full_shard_drops_unknown_cards_dismissals.py` and `clearing/refused_dismissal_binds_the_other_shards.py`. `clearing/row_overtakes_the_dismissals_of_a_migrated_0_3.py` shows the wait.

**Cost.** Each `clear` and `resolve` sends every shard one request for each archived dismissal of a card that is still unknown.
