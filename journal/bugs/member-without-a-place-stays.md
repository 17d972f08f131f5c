# A replica that had lost its place stayed a member for good

Severity: stall. Status: fixed.

**How it showed.** In a random script of operators' commands and faults. A replica drained for its successor just as a peer failed. After a power cut and the peer's return, a shard of three replica sets
had four member replicas. The one without a place never erased its folder, so the cluster had lost a spare, and every request waited for one more disk. No answer was wrong.

**Cause.** The successor took the place, and the plan kept the old holder to make up the copies. Only its drain would have let it go, and a restart ends a drain.

**Fix.** The plan lets a member without a place go like one that drains: as soon as the shard can do without it.

**Test.** The scenario `member-without-a-place-stays`.

**Cost.** None is known.
