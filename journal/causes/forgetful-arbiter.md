# The arbiter could go back to an earlier state

**Cause.** One arbiter, or an etcd cluster, could return with an old or empty disk and grant an epoch twice. We first had the nodes put it in doubt and vouch for it. That needed the word of everybody who might know better, and each bug was either one more such process, or a wait for one that could never speak.

**What holds now.** [The voters](../decisions/voters.md) replaced all of that. [Their quorums](../../docs/operating/voters.md#the-rules) allow for f forgetful disks, and nodes never tell them what they have missed.

## The bugs

- [A blank replica's word lets an old arbiter fork the shard](../bugs/blank-replica-vouches-for-an-old-arbiter.md)
- [A doubt counted a blank disk twice](../bugs/blank-disk-counts-twice-in-a-doubt.md)
- [A doubt overlooked a replica that was gone from the cluster files of those that vouched](../bugs/removed-replica-answers-unseen.md)
- [A doubt waited for a replica that was running](../bugs/replica-missed-two-replacements.md)
- [A doubt waited for a standby that was running](../bugs/new-replica-never-asks-a-standby.md)
- [A doubt waited for ever for a replica that had become another shard's](../bugs/replica-of-another-shard-never-vouches.md)
- [A drain waited for ever beside a standby from another shard](../bugs/drain-keeps-a-newcomer-out.md)
- [A former spare is overlooked when the arbiter is in doubt](../bugs/former-spare-is-overlooked-in-a-doubt.md)
- [A frozen leader of etcd and one member with an old folder forked the shard](../bugs/frozen-etcd-leader-and-an-old-member.md)
- [A frozen replica that had been given up caught an old arbiter up](../bugs/frozen-replica-that-was-given-up-caught-up-an-old-arbiter.md)
- [A member of etcd that was restored from a snapshot became a second arbiter](../bugs/restored-etcd-member-is-a-second-arbiter.md)
- [A member of etcd with an empty folder voted again](../bugs/empty-etcd-member-votes-again.md)
- [A member of etcd with an old folder did not catch up](../bugs/etcd-member-with-an-old-folder-never-rejoins.md)
- [A node that was reading its disk renewed the lease of members whose loss was accepted](../bugs/restarted-node-renews-a-lease.md)
- [A replaced node returns unseen, and the disks of the arbiter and of its successor go back](../bugs/replaced-node-returns-unseen-and-two-disks-go-back.md)
- [A replaced node waited for its own witness, and stopped the shard after a power cut](../bugs/replaced-node-misses-its-own-witness.md)
- [A replica that has rejoined may never have heard a former spare](../bugs/rejoined-replica-never-heard-a-former-spare.md)
- [A replica that was given up, but runs on out of reach, catches an old arbiter up](../bugs/given-up-replica-catches-up-an-old-arbiter.md)
- [A replica vouched for the witness in its process](../bugs/half-a-process-vouches.md)
- [A restarted spare was believed beside a blank replica](../bugs/blank-replica-and-a-spare-that-goes-back.md)
- [A restored etcd seemed sure to readers, so a replica with an old disk was believed](../bugs/restored-etcd-clears-an-old-disk.md)
- [A shard that has lost a replica waits if the rest were paused while the arbiter restarted](../bugs/pause-beside-the-arbiter-while-a-replica-is-down.md)
- [A shard that has lost f machines waits if another process restarts together with the arbiter](../bugs/restart-beside-the-arbiter-while-f-are-down.md)
- [A shard waited beside an added spare, and did not say why](../bugs/short-epoch-hides-a-newcomer.md)
- [A shard waited for ever for the word of a replica that was there](../bugs/displaced-replica-cannot-vouch.md)
- [A spare that had a replica's place was believed after it went back with the arbiter](../bugs/spare-with-a-place-goes-back-with-the-arbiter.md)
- [A spare that was not yet eligible helped to end a doubt](../bugs/added-spare-ends-a-doubt.md)
- [A stale replica went on by itself after the arbiter and the last member came back empty](../bugs/empty-arbiter-and-a-blank-last-member.md)
- [A stranger could make a sound member of etcd leave](../bugs/stranger-makes-an-etcd-member-leave.md)
- [A witness that had the newest epoch did not ask everybody whose word it needed](../bugs/witness-in-a-doubt-asks-too-few.md)
- [After a power cut a shard in which a spare has a place waits for a standby](../bugs/power-cut-waits-for-a-listed-standby.md)
- [After a power cut a shard waited for a replica that had been removed](../bugs/removed-replica-is-awaited-after-a-power-cut.md)
- [After a power cut a shard waits for a node that is no member](../bugs/power-cut-waits-for-an-absent-node.md)
- [After a power cut, three replicas of which one is blank wait for a dead spare](../bugs/power-cut-with-a-blank-replica-and-a-dead-spare.md)
- [After a replica was removed, an old arbiter ended the others](../bugs/old-arbiter-names-a-removed-replica.md)
- [An arbiter that went back to its start began a second, empty ledger](../bugs/arbiter-goes-back-to-a-new-cluster.md)
- [An arbiter with an empty disk never caught up](../bugs/empty-arbiter-never-catches-up.md)
- [An arbiter with an old disk forked the shard](../bugs/old-arbiter-forks-the-shard.md)
- [An empty arbiter took the word of any node of the pool](../bugs/empty-arbiter-takes-any-nodes-word.md)
- [An empty arbiter waited for an operator because a new standby looked wiped](../bugs/new-standby-looks-wiped.md)
- [An empty arbiter waits for an operator beside a spare that has never reached it](../bugs/spare-that-never-reached-the-arbiter-looks-wiped.md)
- [An empty arbiter was caught up without the replaced node that knew better](../bugs/blank-replica-and-a-replaced-node.md)
- [An etcd that was restored from a snapshot forked the shard](../bugs/restored-etcd-forks-the-shard.md)
- [An etcd that went back repeated a doubt, and vouches for the first ended the second](../bugs/stale-vouch-ends-a-later-doubt.md)
- [An interim epoch passed for one that was still open](../bugs/interim-epoch-passes-for-open.md)
- [Any node could write another shard's configuration after the arbiter restarted](../bugs/doubt-gives-any-node-a-part.md)
- [Frozen members whose loss was accepted caught an old arbiter up](../bugs/frozen-members-catch-up-an-old-arbiter.md)
- [Machines that had been suspended caught an old arbiter up](../bugs/suspended-machines-catch-up-an-old-arbiter.md)
- [Members answered on beside a spare that still had a replica's folder](../bugs/former-replica-is-no-rival.md)
- [Members that run on out of reach fork a shard that was given a new machine](../bugs/accepted-loss-and-a-new-machine.md)
- [Members whose loss was accepted, and that run on out of reach, catch an old arbiter up](../bugs/running-members-catch-up-an-old-arbiter.md)
- [One member of etcd with an old folder split etcd unseen, and the shard forked later](../bugs/two-etcd-leaders-of-one-term.md)
- [Processes that could not know of an added spare caught an old arbiter up](../bugs/too-few-end-a-doubt.md)
- [Processes that missed a change of the cluster file believed an old arbiter](../bugs/cluster-file-changes-behind-a-partition.md)
- [The arbiter and a spare with a place went back together, unseen by a replica that had restarted](../bugs/two-disks-go-back-and-a-replica-restarts.md)
- [The only process that knew of a lower `min_copies` went back with the arbiter](../bugs/cluster-file-goes-back-with-the-arbiter.md)
- [The only replica that knew of an added spare went back with the arbiter](../bugs/replica-beside-the-arbiter-forgets-a-change.md)
- [Two of five members of etcd with old folders never rejoined](../bugs/two-of-five-etcd-members-never-rejoin.md)
- [While a replica was being added, a real cluster believed an old arbiter](../bugs/growing-cluster-believes-an-old-arbiter.md)
- [`status` said that nodes could not reach an arbiter that was only in doubt](../bugs/status-calls-an-arbiter-in-doubt-unreachable.md)
- [`status` took an election in etcd for a split](../bugs/status-takes-an-election-for-a-split.md)
