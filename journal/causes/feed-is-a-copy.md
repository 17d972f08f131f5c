# The feed was not counted as a part of a copy

**Cause.** The rules for copies protected the accounts. A replica counted as whole once it had a checkpoint, which does not contain the changes that led to it. So a witness, an old state or a replaced replica was let go while it was the last source of a part of the feed.

**What holds now.** [The feed is a part of a copy](../../docs/operating/spares.md#what-happens-when-a-replica-goes). Nothing from which it could be made again is given up until enough replicas have it (Rule 18), and nodes keep it until the archive has.

## The bugs

- [A long fetch of the older feed ended early, without any fault](../bugs/long-fetch-frees-the-witness.md)
- [A recruit freed the witness before it had that part of the feed](../bugs/recruit-frees-the-witness-before-it-has-the-feed.md)
- [A replaced replica erased the last copy of the feed](../bugs/replaced-replica-erases-the-last-feed.md)
- [A replaced replica that was stopped on purpose was taken to have erased its feed](../bugs/stopped-holder-of-the-feed-looks-erased.md)
- [A replica cleared the state that a lost feed needed, as it did not hear the member with the gap](../bugs/unlisted-replica-misses-a-member.md)
- [A replica gave up its old state with a gap in its own feed](../bugs/second-source-hides-a-gap.md)
- [A replica that had found no room while it was retired cleared the state that a lost feed needed](../bugs/earlier-shortage-clears-a-state.md)
- [A replica without room fetched the feed for one checkpoint, and cleared its disk for a later one](../bugs/unlisted-replica-clears-for-a-later-checkpoint.md)
- [A replica without room for a second checkpoint cleared the state that a lost feed needed](../bugs/unlisted-replica-clears-its-state-for-room.md)
- [A replica's fifth old state replaced its first](../bugs/fifth-old-state-drops-the-first.md)
- [A retired replica dropped the entries that it had fetched, and a lost feed kept a hole](../bugs/retired-replica-drops-what-it-fetched.md)
- [A retired replica waited for ever for a part of the feed](../bugs/copier-waits-for-ever-for-the-feed.md)
- [A second archive, or an emptied one, let the nodes drop what the real one lacked](../bugs/another-archive-lets-the-feed-go.md)
- [A shard let its witness go while the older feed was on one disk](../bugs/second-loss-takes-the-older-feed.md)
- [A shard was not shown as short if another shard's node had its older feed, and was down](../bugs/silent-holder-is-another-shards-node.md)
- [A witness gave up what a replica that was down needed for the feed](../bugs/witness-is-called-while-the-copier-is-down.md)
- [A witness without room gave up the entries of a lost feed](../bugs/witness-without-room-gives-up-its-entries.md)
- [False evictions and one bad bit left a hole in the feed](../bugs/copier-leaves-a-hole-that-a-witness-could-fill.md)
- [Nodes dropped changes that the archive did not have yet](../bugs/nodes-drop-what-is-not-archived.md)
- [One lost feed left a hole where a former member came back after many epochs](../bugs/former-members-drop-what-the-feed-needs.md)
- [One lost feed left a hole where a half full or corrupt log forced a checkpoint](../bugs/half-full-log-checkpoints-past-the-witness.md)
- [One lost feed left a hole where an interim epoch had committed entries](../bugs/interim-epoch-checkpoints-past-the-witness.md)
- [One restart ended a blank replica's recovery before it had the older feed](../bugs/restart-during-the-fetch-frees-the-witness.md)
- [`move` and `restart` gave up the last copy of the older feed, and `wait` then succeeded](../bugs/changes-give-up-the-last-older-feed.md)
- [`move` gave up a copy of the feed](../bugs/move-gives-up-a-copy-of-the-feed.md)
- [`move` refused to replace a dead machine, though no change was missing](../bugs/move-refuses-a-dead-machine.md)
