# A joiner whose source had no spare disk got in only when the load fell

Severity: stall. Status: fixed in part. Date: 2027-01-09.

**Who found it.** The simulator. An independent test later showed that payments stop too.

**How it showed.** A copy took longer than a lap of its source's log, and the source had room neither for a backlog nor for the older checkpoint. It began eight
times, the witness filled, and no payment was approved for 13 to 23 s.

**Cause.** The copy kept to a rate, set or adaptive, at which it could never end.

**Fix.** Each time that a source has had to let go, the next attempt goes four times as fast, even beyond `copy_bytes_per_s`. That rate is there to protect
payments, and a copy that never ends stops them.

Keeping the checkpoint without room [filled the disk of the only replica](recruit-fills-its-sources-disk.md). An [alarm](../decisions/stalls-without-room.md)
fixed nothing. Counting a backlog in `disk_budget` would help no running cluster, and no size is enough for every rate.

**Tests.** The scenario `recruit-of-a-source-without-room-under-load`, and `known/recruit_of_a_source_without_room_stops_payments.py`.
Both set a rate. No test has a checkpoint that is large enough to outlast the adaptive one.

**Cost.** The faster copy may make commits late while it lasts.

**What no fix can do.** If the link itself is slower than the load changes the checkpoint, the source needs room, or the load must wait. The shard then delays
requests, as `copy-outlasts-its-sources-log` shows, and refuses them once its witness is full. In `membership/copy_over_a_slow_link_never_ends.py`, which is expected to fail, a spare began seven copies in 45 s. From a source with room, it got in after 35 s.

Take a source whose disk has room for its log, one checkpoint and the next one's new parts, and no more. Say that the load changes B bytes of parts in each lap of the log, which takes T seconds, and that
the copy moves fewer than B bytes in 2T.

1. The source must publish a checkpoint in every lap. Otherwise its log is full and the shard stops, or it overwrites entries that its own disk needs, and is no copy any more (Rule 18).
2. To write the checkpoint after that, it must remove the parts that the last one replaced. So no version of a changing part is on its disk for more than 2T. Its memory has only the newest.
3. A joiner needs every part as of one slot. It cannot take parts of different slots and replay the log into them: the log has commands and not their results, and a result depends on other parts. Whether an ID is new, whether the
   horizon has passed it and whether memory is free are questions about the whole state of that slot, which nobody has any more.
4. So it must fetch the B changing bytes of one checkpoint within 2T, which it cannot.
