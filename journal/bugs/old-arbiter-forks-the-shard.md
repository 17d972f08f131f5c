# An arbiter with an old disk forked the shard

Severity: lost data. Status: fixed.

With two spares, one replica and one spare were cut off and paused, and the shard went on without them. The arbiter restarted from a copy of its folder. The two woke and won the same epoch again, the same 1,000 was spent twice, and both sides went on after the network healed. One member of etcd with an old or empty folder did the same.

**Cause.** The arbiter granted any swap that followed what its disk had, and peers compared only the numbers of their epochs.

**Fix.** [Rule 21](../../docs/internals/protocol.md#an-arbiter-that-forgets). The built-in arbiter is in doubt after each start. etcd can forget a write only by electing a leader that lacks it, so each value names the term in which it is sure.
Members that are all restored from a snapshot may reach that term again, so a caller that [cannot rule that out](restored-etcd-forks-the-shard.md) writes its swap in doubt. Configurations carry the fingerprints of their predecessors.

**Tests.** The scenarios `rule-21-*`, the unit tests in `membership/vouching/tests.rs`, two tests of both backends in `crates/clockwork/tests/command_line/arbiters.rs`, the fault `arbiter_forgets` in random runs, and the model in `doubts.rs`. On real processes, `arbiter_with_old_folder_forks_the_shard.py` and `etcd_member_with_an_old_folder_forks_the_shard.py`.

**Cost.** Each open replica reads the arbiter once a second. A failover that meets a doubt takes up to about 0.1 s longer. A shard now waits if the arbiter restarts, or etcd elects a leader, while a replica and enough spares to serve with it are silent.
A restarted spare counts as silent then, so a power cut of everything waits for an absent replica or for an operator. The fault test `one_spare_stands_in_for_a_replica_set` demanded service there, and had to be replaced. Believing a spare that is a member passed that test, but forked the shard in `rule-21-member-spare-goes-back`, where every process sees just the same. A replica that had won an epoch which never answered, and which the arbiter forgot, stops until its folder is moved aside.

**What was not chosen.** Each configuration could name the 2f+1 processes from which its successor must be drawn. That leaves further spares unused until an epoch lists them, and still needs to know when the arbiter has restarted.

**What is left.**
- A test cluster with `min_copies` below `replicas` believes a restarted arbiter whose configuration is the replica's own, unless that replica has slept. "The peer died while the arbiter was down" and "the peer went on alone, and the arbiter forgot it" look the same there, and the fault tests of such clusters demand service in the first case.
- Processes that a doubt does not know of could fork the shard too. That was fixed later, for [a node of another shard](rejoined-replica-never-heard-a-former-spare.md) and for [a changed cluster file](cluster-file-changes-behind-a-partition.md).
