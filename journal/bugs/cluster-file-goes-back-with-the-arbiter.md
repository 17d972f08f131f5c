# The only process that knew of a lower `min_copies` went back with the arbiter

Severity: lost data. Status: fixed.

**How it showed.** [The model](../decisions/model-check.md) found it, and the simulator confirmed it. The third replica and the only spare are cut off, the operator removes that replica, and the other two answer. One of those
goes back to a snapshot with the old cluster file, and so does the arbiter. It vouches with the two that were cut off, and by all their files one silent machine cannot have answered.

**Cause.** A doubt must hear some process that knows of each change of the cluster file. It took a process whose disk may have gone back for one that knows.

**Fix.** While a replica is silent, such a process, or a blank one, does not count among the `min_copies` machines that must vouch (Rule 21). The same holds while a replica is blank and any process is silent.

**Tests.** The scenario `rule-21-cluster-file-goes-back-with-the-arbiter`, and `a_blank_replica_may_have_known_of_a_lower_min_copies`.

**Cost.** With f spares or more, a doubt waited in those cases already. With three replicas and one spare, an arbiter that restarts together with a process while a replica is away now waits for that replica, or for `recover rebuild-configuration`.
