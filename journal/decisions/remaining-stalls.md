# Which of the known stalls can be fixed?

**The two that stayed open here are now [stated limits](stalls-without-room.md).**

**Answer.** One of six is fixed: an archiver now gives up a shard that it cannot reach. Three take more than f failures, and are stated limits. Two need a disk that is nearly full, and stay open.
**Date:** 2027-01-08. **Status:** stands.

| Stall | Verdict |
| --- | --- |
| [An archiver keeps a shard that it cannot reach](../bugs/archiver-keeps-a-shard-that-it-cannot-reach.md) | Fixed. |
| [One of 2f+1 voters is down, and f others restart](../bugs/restart-beside-the-arbiter-while-f-are-down.md) | A limit: f+1 voters fail at once, and no fix is safe. |
| [One member is destroyed, and the other restarts](../bugs/destroyed-replica-and-a-restart.md) | A limit: all f+1 members fail at once, and no fix is safe. |
| [The only member of a short epoch is destroyed](../bugs/only-member-of-a-short-epoch-is-destroyed.md) | A limit: an epoch is short only after a real failure, so this is one more than f. |
| [A retired witness has missed a part of the log](../bugs/retired-witness-waits-for-a-destroyed-replica.md) | Open. It takes f failures, a pause, a spare without room, and members with no backlog for it. |
| [A copy outlasts the log of a source without room](../bugs/recruit-of-a-source-without-room.md) | Open. It takes one failure, and a source with no disk to spare. |

[guarantees.md](../../docs/concepts/guarantees.md#beyond-f-failures) lists the limits.

## The archiver

An archiver cannot tell a dead shard from one that only it cannot reach.

| Option | Why or why not |
| --- | --- |
| Do nothing. | An operator must stop that archiver before the shard's feed fills. With sites, partial reach is to be expected. |
| Fall silent when any shard is out of reach. | One dead shard would silence every archiver. |
| Each archiver asks every shard all the time. | Each question is a TLS handshake, and there may be 512 shards. |
| **Each asks only the shards whose archive has stood still for 3 s, and lists in the manifest those that do not answer.** | Chosen. A calm cluster pays nothing. A shard passes to the next archiver that does not list it, and a dead one ends up where it began. |

The term ends only if a list moves a shard. The list is one more optional field of the manifest. In the test `archivers_swap_the_shards_that_they_cannot_reach`, each of two archivers is dealt the shard that it cannot reach.

## Witnesses with segment files

A witness could keep immutable files, and so have several stretches. That would end the fifth stall. We did not build it, and measured nothing. It changes the configuration's lists, the report, the witness's folder, the choice of sources and the
model of Rule 18, where a mistake loses answers, and the stall loses none. We do not see it ending the sixth: the joiner can already get the entries from the witness, and what it lacks are the checkpoint's parts.
