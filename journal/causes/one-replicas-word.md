# A state was one replica's word

**Cause.** At first only live answers were compared. A replay, a checkpoint or the feed could come from a single faulty replica, and a copy, a backup or a migration then spread its fault.

**What holds now.** [Rule 4](../../docs/internals/protocol.md#the-life-of-a-request) holds every replay to a recorded digest, and members compare their checkpoints.

## The bugs

- [A backup copied the replay that differs](../bugs/backup-copies-the-replay-that-differs.md)
- [A backup replayed under the settings of its own cluster file](../bugs/backup-replays-under-other-settings.md)
- [A backup took a checkpoint that no other replica had compared](../bugs/backup-takes-an-uncompared-checkpoint.md)
- [A blank replica copied the replay that differs](../bugs/blank-replica-copies-the-replay-that-differs.md)
- [A faulty replay was stored before it was held to its pledge](../bugs/replay-outlives-its-pledge.md)
- [A hand-over put a faulty replica's copy in the sound one's place](../bugs/hand-over-copies-an-uncompared-checkpoint.md)
- [A hand-over's wait for the comparison has two gaps](../bugs/hand-over-waits-for-the-wrong-checkpoint.md)
- [A replay and the feed were one replica's word](../bugs/replays-and-the-feed-go-unchecked.md)
- [A replica that was two checkpoints behind compared none](../bugs/slow-replica-compares-no-checkpoint.md)
- [`inspect` was not held to pledges](../bugs/inspect-is-not-held-to-pledges.md)
- [`migrate` gave every replica the state of a faulty one](../bugs/migrate-spreads-a-faulty-replicas-state.md)
