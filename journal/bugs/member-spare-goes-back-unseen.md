# The arbiter and a member spare can go back together unseen

Severity: lost data. Status: open.

The arbiter's disk and a spare's both go back to an epoch in which that spare stood in for a replica. The other replica has slept since that epoch, and the one that served later is silent. The shard goes on from the old epoch.

**Cause.** These are two failures in a shard that survives one, unless the two share a machine. Rule 21 covers that case only if the cluster file says so.

**What was tried.** Rule 21 first took every restarted spare to share the arbiter's machine. Then no shard came back from a power cut while one replica was away, since the two cases give every process the same disk and the same messages. The fault test `one_spare_stands_in_for_a_replica_set` demands service there, so the assumption was narrowed.

**Test.** The scenario `rule-21-member-spare-goes-back-unseen`, which is expected to fail.
