# Lookups showed changes that the cluster had given up

Severity: wrong answer. Status: fixed.

**How it showed.** After `recover accept-loss`, and before the archiver had run, lost payments were shown as approved: by an edge while the shard was down again, and
by `clockwork lookup`.

**Cause.** An edge took no answer for a yes, and the command never asked.

**Fix.** An edge says 503 unless the shard confirms the archive's history. `clockwork lookup` asks the cluster if it has a cluster file and a certificate, and also
refuses the archive of the cluster before a restore. [What cannot ask](lookups-without-a-cluster-show-lost-changes.md) is still open.

**Test.** `test_an_edge_answers_a_lookup_only_while_the_shard_confirms_the_archives_history`, and `a_lookup_that_reaches_the_cluster_shows_nothing_that_was_given_up`.

**Cost.** An edge answers no lookup for a shard that is down. The command waits 2 s for each node that is silent.
