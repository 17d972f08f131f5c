# A replaced archiver removed its successor's files

Severity: lost data. Status: fixed.

**How it showed.** Its listing was slow while it took out a loss. The successor published new files meanwhile, and it moved those to `lost/`.

**Cause.** Nothing fenced the repair between its listing and its changes.

**Fix.** It replaces the manifest between the two, which fails once there is a successor. A file is rewritten only if it is still the one that was read. No published name is used again after a repair, so a call that is still on its way harms nothing.

**Test.** `test_a_replaced_archiver_that_was_taking_out_a_loss_leaves_its_successors_files_alone`.

**Cost.** None.
