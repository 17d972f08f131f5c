# A split never ended if the parent had no room for a backlog

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** Random runs of the simulator (seeds 5200000669 and 5200000851 of `splits`), and an independent test on real processes.

**How it showed.** Each spare began 43 copies in two minutes.

**Cause.** The parent lets go of a recruit before its log would slow payments. The copy kept to a rate at which it could never end by then.

**Fix.** That of [a recruit whose source has no room](recruit-of-a-source-without-room.md): each new beginning is four times as fast. We did not have the
command refuse such a parent, as a full shard is the one that needs a split.

**Tests.** The scenario `rule-23-parent-without-room`, and `known/split_of_a_parent_without_room_never_ends.py`.

**Cost.** The faster copy competes with payments for the disk and the link. The parent's sequencers still never slow for it, so a spare that cannot copy and
load the parent within a lap of its log needs a backlog.
