# A frozen replica that had been given up caught an old arbiter up

Severity: lost data. Status: fixed.

**How it showed.** A replica and the only spare were frozen. The operator took them for dead, ran `recover give-up` for the replica, and added a spare, with which the shard went on. The arbiter then came back with a disk from before that, and only
the two that woke reached it. They caught it up to an epoch after which another had answered. It was staged in the simulator.

**Cause.** [An added spare is eligible](cluster-file-changes-behind-a-partition.md) if those that do not know of it are too few for an epoch. One that was given up is not counted, but it does not know that.
The runbook also asked only for that replica's machine to be turned off, and not for the spare's.

**Fix.** While a replica is silent, processes that have all been frozen or restarted since the arbiter was last sure do not end a doubt (Rule 21). `recover give-up` names every silent process of the shard, and says to turn them off.

**Tests.** The scenario `rule-21-given-up-replica-is-only-frozen`, and `a_disk_is_given_up_only_by_name_and_with_consent`. Six scenarios had used a pause in place of a partition, and this rule would have hidden their planted bugs. They now use a partition.

**Cost.** If a replica is dead, and all the shard's other processes stand still for over `hung_after` while the arbiter is away, the shard waits for that replica or for `recover rebuild-configuration`. A vouch has a new field.

**What is left.** Processes that [run on out of reach](given-up-replica-catches-up-an-old-arbiter.md) cannot tell.
