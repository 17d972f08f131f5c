# Running `init --configuration` again did too little, or too much

Severity: stall. Status: fixed on 2027-01-08.

**Too little.** `init --configuration` and `recover rebuild-configuration` begin the cluster's own chain last, but looked only at the shards' chains to see whether there was work. After an interruption between the two,
they said that nothing was needed, and no voter's `/readyz` could ever succeed. Both now read that chain too.

**Too much.** Every voter was wiped and every node was off, so `init --configuration` could not know that the cluster was not new. Each replica then exited with the advice to move its folder aside, the witness set its log aside,
and `rebuild-configuration` found nothing to do. Following the advice would have begun a second, empty ledger.

The nodes took a configuration of epoch 0 with another hash key for a history that had gone on without them. Nothing is ever answered in epoch 0, so they now name the mistake and the way back,
and a witness stops with its log in place.

**A wrong guess.** The first fix let the nodes run on, so that `rebuild-configuration` alone would do. But a node that is still reading its disk tells routers the new hash key, and they keep the first that they hear.
So every process must restart.

**Tests.** `a_command_that_was_interrupted_before_the_clusters_own_chain_is_finished_by_running_it_again` and `nodes_say_how_to_keep_their_ledger_if_wiped_voters_are_begun_again_by_mistake`.
