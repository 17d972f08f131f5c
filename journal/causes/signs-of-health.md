# Health was judged by something other than the work

**Cause.** A heartbeat shows that one thread runs and that short datagrams pass. It says nothing of a hung disk, a stuck ledger, a link that drops long packets, or a path that is never used. So a useless process was kept or chosen, and sometimes the sound one was evicted.

**What holds now.** Each sign is renewed by the work that it stands for: a disk by its oldest call, and a path by a long datagram and a call. Idle paths and disks are tried before they are needed, and a replica is overdue when it makes no progress.

## The bugs

- [A busy archiver was taken for silent when another returned](../bugs/busy-archiver-is-taken-for-silent.md)
- [A hung ledger thread stalled its shard, and nobody was evicted](../bugs/hung-ledger-thread-stalls-its-shard.md)
- [A hung source was not left for a retired witness](../bugs/hung-source-is-not-left-for-a-retired-witness.md)
- [A joiner with a hung disk seemed healthy](../bugs/joiner-hangs-before-its-first-write.md)
- [A replica that was heard but made no progress was never replaced](../bugs/heard-replica-is-never-replaced.md)
- [A replica with a hung disk was never replaced while the member was in a crash loop](../bugs/hung-replica-and-a-crash-loop.md)
- [A replica with a very slow ledger is taken for a silent one](../bugs/slow-ledger-looks-silent.md)
- [A replica with one hung file looked healthy, and stopped its shard](../bugs/hung-checkpoint-looks-healthy.md)
- [A retired replica kept asking a replica whose disk was hung](../bugs/hung-replica-hides-a-retired-witness.md)
- [A retired replica waited for a witness whose disk was hung](../bugs/retired-replica-waits-for-a-hung-witness.md)
- [A retired replica waited for ever for a witness with a hung disk](../bugs/only-stretch-is-on-a-hung-disk.md)
- [A retired replica went on copying from a hung disk](../bugs/retired-replica-copies-from-a-hung-disk.md)
- [A shard that committed nothing, and an evicted replica, said that they served](../bugs/stopped-shard-says-it-serves.md)
- [A site behind a wrong MTU stopped the sound sites](../bugs/site-behind-a-wrong-mtu-stops-the-shard.md)
- [A sound recruit was given up while it fetched the older feed](../bugs/recruit-is-given-up-while-it-fetches-the-feed.md)
- [A standby that takes no calls counts as ready](../bugs/standby-takes-no-calls.md)
- [A successor behind a wrong MTU kept the sound replica out](../bugs/black-holed-successor-evicts-the-sound-replica.md)
- [A survivor with a hung disk, or without the arbiter, blocked its witness](../bugs/helpless-survivor-blocks-its-witness.md)
- [A voter that nobody could hear kept naming itself](../bugs/voter-names-itself-although-nobody-hears-it.md)
- [A voter that was dropped, shut out or without a disk counted as serving](../bugs/voter-is-judged-by-its-own-records.md)
- [A witness that restarts is sent long datagrams again](../bugs/restarted-witness-gets-long-datagrams.md)
- [A wrong MTU at one replica evicted the healthy one](../bugs/black-hole-at-a-replica.md)
- [An archiver that is cut off from only some shards keeps them](../bugs/archiver-keeps-a-shard-that-it-cannot-reach.md)
- [An archiver that woke from a freeze took a healthy one for silent](../bugs/woken-archiver-takes-another-for-silent.md)
- [An archiver whose write hung kept its shards for good](../bugs/archiver-hangs-within-a-term.md)
- [An idle path counted as working if heartbeats came over it](../bugs/idle-paths-count-untried.md)
- [Bursts of loss took every retransmission, and no heartbeat](../bugs/bursts-take-every-retransmission.md)
- [One slow call to the only replica's disk changed the epoch again and again](../bugs/one-slow-call-changes-the-epoch.md)
- [The newest archiver kept its shards although it could not reach the nodes](../bugs/cut-off-keeper-keeps-its-shards.md)
- [The only member replica stayed although it got only short datagrams from its routers](../bugs/only-member-replica-misses-long-datagrams.md)
- [Without routers, a replica that no gateway reaches stays the only member](../bugs/gateways-cannot-reach-the-only-replica.md)
- [`drain` trusted a standby whose disk had died](../bugs/idle-standby-has-a-dead-disk.md)
- [`status` and `wait` succeeded while a shard refused every payment](../bugs/status-passes-a-shard-that-refuses-payments.md)
- [`status` and an alert counted a spare that one replica could not use](../bugs/status-counts-an-unusable-spare.md)
- [`wait` and `status` passed a spare that no replica could use, beside another](../bugs/second-spare-is-cut-off-unseen.md)
- [`wait`, `status` and `drain` passed routers that reached only one replica](../bugs/routers-reach-one-replica.md)
