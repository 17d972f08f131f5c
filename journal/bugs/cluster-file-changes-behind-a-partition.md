# Processes that missed a change of the cluster file believed an old arbiter

Severity: lost data. Status: open.

**How it shows.** A replica and the only spare are cut off, and the operator adds a spare or a replica, with which the shard goes on. The arbiter then comes back with a disk from before that, and only the two that were cut off reach it. They
catch it up to the old epoch, and the shard forks. The same happens if the third replica and the spares are cut off while that replica is removed. All three were staged in the simulator.

**Cause.** Rule 21 counts the processes that have not vouched by the node's own cluster file, and takes `min_copies` from the files that it hears of. Both are stale on the side that was cut off.

**Test.** The scenarios `rule-21-spare-is-added-behind-a-partition`, `rule-21-replica-is-added-behind-a-partition` and `rule-21-replica-is-removed-behind-a-partition`, which are expected to fail.
