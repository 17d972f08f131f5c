# One slow clock kept a restored cluster from serving

Severity: stall. Status: fixed.

**How it showed.** A backup was restored, and the new arbiter's clock, or one replica's, was a day behind. Nothing was decided.

**Cause.** The steady time began at the time of the last cut. After a restore that slot is of the old cluster's schedule, and the new one maps it to 1970. So no clock was
known to be wrong, and the slow one forbade the leap to the present.

**Fix.** It begins at the slot before the epoch's first, which after a restore has the backup's time.

**Test.** `known/restored_cluster_heeds_a_clock_behind_the_backup.py`, and `every_restore_has_one_schedule_that_goes_on_from_the_backup_in_slots_of_its_own`.

**Cost.** None.
