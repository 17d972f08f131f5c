# Recovery did not sync the folder of the parts

Severity: lost data. Status: fixed.

**How it showed.** In a simulated storm, a corrupt part was written again under its name, and the process died before it published. It recovered and was admitted, but a power cut would have brought the corrupt file back.

**Cause.** Only a publish synced `parts/`.

**Fix.** Recovery syncs it too. That costs one sync at each start.

**Test.** `a_part_that_was_repaired_just_before_a_restart_stays_so_through_a_power_cut`.
