# An arbiter that went back to its start began a second, empty ledger

Severity: lost data. Status: fixed.

**How it showed.** A spare had taken a replica's place. The machine of the arbiter and the other replica went back to an image from before the first epoch, and the replaced machine came back blank.
The two began a new ledger at once, although the spare had every answer and every link worked. It also showed with the arbiter on a machine of its own, after both replicas had been replaced.
A developer who attacked Rule 21 found it with scripts in the simulator, at d9d9461a.

**Cause.** A doubt of a cluster's first configuration ended once every replica had vouched, because the first epoch waits for them all. But the spares may have their places by then.

**Fix.** It also needs the word of the spares, unless it would end without them in any later epoch. `status` names those that are missing. For a cluster that has never run,
`recover rebuild-configuration --risk-lost-answers-without` goes on without them.

**Tests.** The scenarios `rule-21-arbiter-goes-back-to-a-new-cluster` and `rule-21-arbiter-and-its-replica-go-back-to-a-new-cluster`, and `a_new_cluster_waits_for_a_dead_spare_until_the_operator_goes_without`.
Eight scripts that start a spare late now say `--known-to-be-new`, which stands for that command. Their steps are as before.

**Cost.** A new cluster serves only once its spares run, and about 0.1 s later than before. A restored one may wait for them too. An arbiter's folder cannot show that it has never run, as an image of it would show the same.
