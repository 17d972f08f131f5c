# An import that was run again after a split doubted its own accounts

Severity: false report. Status: fixed.

**How it showed.** An import was run again after a split, as it would be once a full shard had stopped it. Each account that it had opened, and that had since moved to the child and been used, was reported as in doubt, and the command failed.

**Cause.** The bookmark names the history of each shard. It had none for the child, which therefore counted as a shard that may have lost a part of the import.

**Fix.** A shard that the bookmark does not name has lost nothing if every shard that it does name has kept all. No loss goes back past a cut.

**Tests.** `an_import_still_knows_its_own_accounts_when_they_have_moved_and_been_used` and `a_new_child_is_trusted_only_if_the_bookmarks_shards_have_lost_nothing`.

**Cost.** After a loss in any shard, or 16 epochs, a new child's used accounts are still in doubt.
