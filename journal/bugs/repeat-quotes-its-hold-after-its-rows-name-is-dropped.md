# A repeat with a new time that quoted its open hold was posted after a row whose name was dropped

Severity: wrong money. Status: fixed.

**How it showed.** A 0220 was lost, and its row named it, which left its hold untouched. The row was forgotten, and its name dropped. The 0221 then came with a new field 7, and was posted too.
The developer of [the fix for such rows](completion-after-a-row-with-its-own-name.md) found it by reading.

**Cause.** Where names had been dropped, only rows from the completion's own time on counted. A repeat's original is older.

**Fix.** For a repeat, every row since its hold counts (`may_have_forgotten_own_name` in `ledger/src/live_account/cleared.rs`).

**Test.** `a_repeat_that_quotes_its_open_hold_is_refused_where_the_name_of_its_row_was_dropped`, in `crates/edge/src/iso8583/purchase_tests/forgotten_rows.rs`.

**Cost.** On a card with such a row since the hold, the repeat of a lost completion needs the archive. Without one it gets `94`, and its money moves with its row.
