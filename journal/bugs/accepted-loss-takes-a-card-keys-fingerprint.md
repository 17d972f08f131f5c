# After an accepted loss, an outdated card key passed for the current one

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Found by** an independent test of the operator's tools.

**How it showed.** A loss took a new key's fingerprint from one shard, and left that key's cards on another. The older file then called a blocked card unknown, linked it again, and paid.

**Cause.** A fingerprint is one row on one shard, but speaks for the cards of all. Nothing wrote it again, and the loss of an early one hid all later ones.

**Fix.** `accept-loss` registers the cluster file's key again. A running edge does so when a fingerprint that it has seen is gone. A gap hides no later fingerprint, and is filled first.

**Rejected.** A copy on every shard would be safer, but a client cannot choose a row's shard, and each comparison would then need all shards.

**Test.** `testing/regressions/cards/accepted_loss_lets_an_old_key_file_pass_a_block.py`.

**Cost.** An edge compares its key once a second. `accept-loss` may wait up to 20 s more if another shard is still down.

**What remains.** If neither the command's host nor a running edge has the current key, the gap lasts until the next link with it. If the very first fingerprint is lost, the command cannot tell that its key is the cluster's, and leaves that to an edge or a link.
