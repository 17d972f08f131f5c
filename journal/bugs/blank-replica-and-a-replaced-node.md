# An empty arbiter was caught up without the replaced node that knew better

Severity: lost data. Status: fixed.

A spare had taken a replica's place, and answered with the replaced node as its witness while the other replica was paused. The spare and the arbiter then came back with empty disks, as they do if they share a machine, while the witness was out of reach.
The paused replica caught the arbiter up to its own old epoch. The simulator's profile `old-arbiter` showed it, where the cluster file did not say that the two share a machine.

**Cause.** Beside a blank process, Rule 21 waited only for silent replicas and spares. A replaced node was left out, as it may be gone for good, although it can stand in like any spare.

**Fix.** It waits for every silent process that may stand in.

**Test.** The scenarios `rule-21-blank-replica-and-a-replaced-node` and `rule-21-blank-and-restarted-replicas-and-a-replaced-node`.

**Cost.** If a replica comes back blank while the arbiter is in doubt and a replaced node is gone for good, the shard waits for that node or for `recover rebuild-configuration`.
