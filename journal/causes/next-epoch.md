# The plan for the next epoch lacked a case

**Cause.** Witnesses, retired members, recruits and short epochs multiply the states in which a shard must find its next members. Most of these bugs left a shard waiting beside a way to go on. A few released a copy too soon, or had an accepted loss give up more than it had to.

**What holds now.** There is no single fix. [Rules 16 to 19](../../docs/internals/protocol.md#witnesses) state what must stay, one planner decides, and the model and the simulator search its states. This is where we would look for the next bug.

## The bugs

- [A cut link left a shard with a replica that could not serve it](../bugs/cut-link-leaves-a-shard-with-the-wrong-replica.md)
- [A full arbiter turned a pause into an outage](../bugs/full-arbiter-stops-a-healthy-shard.md)
- [A joiner appended an entry that its log already had](../bugs/joiner-appends-an-entry-twice.md)
- [A member that only one peer heard stopped its shard](../bugs/member-that-only-one-peer-hears.md)
- [A recruit that had lost its place barred `accept-loss` for ever](../bugs/displaced-recruit-bars-accept-loss.md)
- [A replacement put two replicas on one machine](../bugs/two-replicas-on-one-machine.md)
- [A replica that could not drain kept a removal from ending a stop](../bugs/drain-holds-up-a-removal.md)
- [A replica that had lost its place stayed a member for good](../bugs/member-without-a-place-stays.md)
- [A replica that nobody heard made itself the only member](../bugs/mute-replica-makes-itself-the-only-member.md)
- [A replica that the first epoch left out was not counted](../bugs/first-epoch-retires-nobody.md)
- [A replica without its witness and the arbiter stopped the shard](../bugs/survivor-never-hears-of-the-seal.md)
- [A restart with a full log gave up a sound copy](../bugs/full-log-ends-a-copy.md)
- [A restored shard answered while only one replica had its accounts](../bugs/restore-answers-from-one-copy.md)
- [A retired replica could not hold its witness's uncommitted entries](../bugs/witness-outruns-a-replicas-log.md)
- [A retired witness could not stand in again](../bugs/retired-witness-waits-for-a-destroyed-replica.md)
- [A retired witness that had missed a part of the log stranded its shard](../bugs/retired-witness-without-room.md)
- [A shard stopped beside a spare that had a whole copy](../bugs/successor-ignores-a-vacant-place.md)
- [A shard waits although its retired replicas have every answer](../bugs/only-member-of-a-short-epoch-is-destroyed.md)
- [A short epoch released a witness that had the third copy of an answer](../bugs/short-epoch-drops-a-silent-witness.md)
- [A sound retired replica was released after its witness had restarted](../bugs/restarted-witness-forgets-why-it-skipped.md)
- [A spare that could not drain was never recruited](../bugs/draining-witness-is-never-recruited.md)
- [A split waited for ever when its recruits could not hear each other](../bugs/split-waits-for-ever-for-parted-recruits.md)
- [A wiped witness with a closed stretch blocked `accept-loss`](../bugs/wiped-witness-blocks-an-accepted-loss.md)
- [A witness called its log full just after its base had moved](../bugs/witness-remembers-a-lack-of-space.md)
- [A witness could be named for a stretch that it had given up](../bugs/offered-stretch-shrinks.md)
- [A witness that could not save its entries ended an epoch every 50 ms](../bugs/unsaved-witness-is-named-again-and-again.md)
- [A witness that could not save its entries kept its shard from releasing a blank replica](../bugs/unsaved-witness-hides-that-it-is-full.md)
- [A witness that had just skipped said that its log was full](../bugs/empty-witness-says-that-it-is-full.md)
- [A witness that paused and restarted was never named again](../bugs/restarted-witness-is-shunned.md)
- [A witness took a full batch for a full log](../bugs/full-batch-looks-like-a-full-log.md)
- [A woken witness erased the answers that were given up](../bugs/witness-erases-answers-given-up.md)
- [An accepted loss dropped answers that had just been fetched](../bugs/loss-accepted-while-a-sync-is-under-way.md)
- [An accepted loss gave up answers that the witness had](../bugs/dropped-recruit-costs-answers.md)
- [An accepted loss gives up answers that a retired witness has](../bugs/dropped-recruit-ignores-a-retired-witness.md)
- [An added replica that shared a machine never raised the number of copies](../bugs/added-replica-never-counts.md)
- [An epoch that answered nothing was ended 40 times a second](../bugs/short-epoch-is-sealed-in-vain.md)
- [Answers rested on entries that too few machines had](../bugs/short-epoch-leaves-a-thin-stretch.md)
- [Full witnesses kept a shard from starting again after a retired node had failed](../bugs/full-witnesses-block-a-cold-start.md)
- [One crash stops a shard once its witness is full](../bugs/full-witness-stops-payments-after-one-crash.md)
- [One destroyed member and a restart of the other wait for an operator](../bugs/destroyed-replica-and-a-restart.md)
- [One failure in a short epoch released two replicas](../bugs/short-epoch-releases-too-many-replicas.md)
- [Spares whose replays differ are recruited again and again](../bugs/silent-spares-are-recruited-again.md)
- [The last copy, on a replaced replica, could not be used](../bugs/replaced-replica-cannot-give-its-copy.md)
- [The only member replica heard nobody but its witnesses](../bugs/only-member-replica-hears-only-its-witness.md)
- [Three ready replicas decided nothing, as two were for one place](../bugs/recruit-for-the-wrong-place.md)
- [Two commands overlooked a witness that had only a closed stretch](../bugs/closed-stretch-cannot-be-given-up.md)
- [`accept-loss` refused the only sound folder while the members ran blank](../bugs/blank-members-bar-the-last-folder.md)
- [`replica remove` could strand a spare](../bugs/removed-place-keeps-a-spare.md)
