# A replica without room for a second checkpoint cleared the state that a lost feed needed

Severity: lost data. Status: fixed.

**How it showed.** In the simulator. A replica that was no longer listed had the only state from before a gap in the feed, and its budget had no room for a copy beside that. It cleared its disk, and the gap stayed for good.

**Cause.** After a copy beside its files had been refused, it fell back to an ordinary copy.

**Fix.** It first fetches the feed that it lacks, which needs none of that room, and clears its disk only if the source had all of it. Clearing now syncs the feed first. If the source has a gap, the replica raises an alarm and waits.
After `replace_after_millis` it goes beyond its budget, if the disk has the space. A cluster without spares has no witness that could fill such a gap, so there it clears its disk as before.

**Tests.** The scenario `unlisted-replica-has-no-room-for-its-old-state`, and `the_newest_blocks_outlast_a_power_cut_once_the_log_has_been_cleared`.

**Cost.** That wait, or one for an operator if the disk is too small.
