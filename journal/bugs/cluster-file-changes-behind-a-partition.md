# Processes that missed a change of the cluster file believed an old arbiter

Severity: lost data. Status: fixed.

**How it showed.** A replica and the only spare are cut off, and the operator adds a spare or a replica, with which the shard goes on. The arbiter then comes back with a disk from before that, and only the two that were cut off reach it. They
catch it up to the old epoch, and the shard forks. The same happens if the third replica and the spares are cut off while that replica is removed. All three were staged in the simulator.

**Cause.** Rule 21 counts the processes that have not vouched by the node's own cluster file, and takes `min_copies` from the files that it hears of. Both are stale on the side that was cut off.

**Fix.** An epoch may rest on an added process, or on a lower `min_copies`, only if every doubt must hear somebody who knows of that, or those who do not know are too few for an epoch. Reports say how many processes their
sender's file has, and a doubt goes by all of them (Rule 21, `membership/eligibility.rs`).

**Test.** The scenarios `rule-21-spare-is-added-behind-a-partition`, `rule-21-replica-is-added-behind-a-partition` and `rule-21-replica-is-removed-behind-a-partition`.

**Cost.** While a replica and a spare are both silent, a process that they may not know of cannot stand in, and `min_copies` does not fall. The shard says so, and goes on once one of them is back or the replica is given up.
Adding a spare causes one change of epoch in each of its shards.
