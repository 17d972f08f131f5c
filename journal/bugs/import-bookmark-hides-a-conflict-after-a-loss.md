# After an accepted loss, an import's bookmark hides a conflict

Severity: false report. Status: fixed.

**How it showed.** `recover accept-loss` gave up an imported account, and somebody else opened its number with another balance. The next run called the line done before, and exited with 0.

**Cause.** The bookmark says that an account which exists is the import's, so that it may have been used since. Nothing tied that to the history in which it was true.

**Fix.** The bookmark names each shard's branch (`bulk/history.rs`). Where a shard no longer has it, an account that differs from its line is in doubt. A line whose account is lost stops being the import's
until it is opened again, and a run stops if a shard loses answers meanwhile.

**Test.** `the_bookmark_does_not_hide_that_somebody_else_has_opened_a_lost_account` in `command_line/import.rs`.

**Cost.** One more read of each shard for each batch. The import's own accounts that have been used are in doubt too, on a shard that has lost a part of the import or has had 16 epochs since its last run.
