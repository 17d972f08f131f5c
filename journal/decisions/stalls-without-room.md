# What should become of the two stalls that need a disk without room?

**Answer.** They are stated limits. Each raises an alarm that says what to do, and a scenario shows the alarm and the way out.
**Date:** 2027-01-08. **Status:** replaced by fixes of [the first](../bugs/recruit-of-a-source-without-room.md) and [the second](../bugs/retired-witness-without-room.md). It follows [remaining-stalls.md](remaining-stalls.md).

## The problem

[A copy that outlasts its source's log](../bugs/recruit-of-a-source-without-room.md) began again and again, with only a line at the level of information. [A retired witness that missed a part of the log](../bugs/retired-witness-waits-for-a-destroyed-replica.md)
said nothing at all, while its shard told the operator to find a spare that was plainly there. Both scenarios were expected to fail, so nothing showed that either stall ever ends.

| Option | Verdict |
| --- | --- |
| Do nothing. | The operator cannot tell what is wrong. |
| Witnesses with several stretches. | Not built. It changes what Rule 18 counts, where a mistake loses answers, for a stall that loses none. |
| Refuse payments until the copy ends. | That is worse than the stall, in which the shard answers on `min_copies` disks. |
| **State the limits, and raise alarms.** | Chosen. In both cases the bytes must be kept somewhere, and no disk has room for them. |

| Scenario | Alarm | What ends the stall there |
| --- | --- | --- |
| `recruit-of-a-source-without-room` | `no_room_for_checkpoint` | The load falls. No request is refused meanwhile. |
| `witness-without-room-misses-every-log` | `stretch_stranded` | A blank spare starts. |

    cargo test -p clockwork-sim --test scenarios without-room

The second stall can also come about with room on the members' disks, if each has restarted or served a joiner while the witness was away. It always takes a spare that has no room for a replica.
