# A node's feed kept the changes that `accept-loss` gave up

Severity: wrong answer. Status: fixed.

**How it showed.** A replica with a damaged folder copied the shard after an accepted loss. It gave new readers the undone payments, and never the later ones.

**Cause.** The feed's files outlive the rest of a folder, and nothing compared them with the shard's history.

**Fix.** Blocks are set aside if they lie past their epoch's cut, if the ledger applies another entry in their place, or if another replica's blocks pass over them. Readers get no block that is ahead of the
ledger, and none from before a gap that is still being filled. The files are renamed and not removed, as they may be the only record of those answers.

**Tests.** `crates/storage/tests/storage/feed_history.rs`.

**Cost.** A start reads the newest file once more.
