# An arbiter that went back to its start began a second, empty ledger

Severity: lost data. Status: closed on 2027-01-08.

**Closed by [the replicated arbiter](../decisions/leases.md).** One voter that goes back is outvoted, and only an operator's command begins a cluster. The rest of this entry describes the old arbiter.

**How it showed.** A spare had taken a replica's place. The machine of the arbiter and the other replica went back to an image from before the first epoch, and the replaced machine came back blank.
The two began a new ledger at once, although the spare had every answer and every link worked. It also showed with the arbiter on a machine of its own, after both replicas had been replaced.
A developer who attacked Rule 21 found it with scripts in the simulator, at d9d9461a.

**Cause.** A doubt of a cluster's first configuration ended once every replica had vouched, because the first epoch waits for them all. But the spares may have their places by then.

**Fix.** It also needs the word of the spares. After twice `hung_after` the first ones are enough, in the order of their numbers, up to the f-th that is not on the arbiter's machine. They were needed at the true start too,
so they have a later configuration. `status` names those that are missing. For a cluster that has never run, `recover rebuild-configuration --risk-lost-answers-without` goes on without them.

**What is left.** Those first spares have no configuration either if they were cut off from the first 0.1 s on, or have lost their disks too. If a later spare with a place is then out of reach, and all the shard's own nodes are blank,
it still begins again. That cannot happen with only f spares.

**What was tried.** Waiting for every spare closes this too, and was built. But then no new cluster starts while any spare is missing, which stopped one of the review's scripts, so it was narrowed. This is a trade-off, not a proof.
A first spare could also sync a record that it has vouched for a new cluster. That was not built.

**Tests.** The scenarios `rule-21-arbiter-goes-back-to-a-new-cluster`, `rule-21-arbiter-and-its-replica-go-back-to-a-new-cluster` and `rule-21-new-cluster-begins-without-its-last-spares`, and
`a_new_cluster_waits_for_a_dead_spare_until_the_operator_goes_without`. The scenario `rule-21-new-cluster-and-a-first-spare-that-never-learnt-of-it` is expected to fail.
Eight scripts that start a spare late now say `--known-to-be-new`, which stands for that command, and their steps are as before. The later start made one seed each of two other scripts miss its planted bug, so `backlog-looks-slow` has a slower ledger, and `unlisted-replica-meets-an-unnoticed-loss` rules out a race.
None of the 600 seeds of one test reached `ListedWitnessSkips` any more, so the scenario `rule-18-retired-witness-begins-no-new-stretch` replaces it, under the same check.

**Cost.** A new cluster serves only once its first spares run, and about 0.1 s later than before. A restored one may wait for them too. An arbiter's folder cannot show that it has never run, as an image of it would show the same.
