# `replica remove` advised a restore that was not needed

Severity: false report. Status: fixed.

After a node of the last replica set had been replaced, `replica remove` refused, and said to restore a backup into a new cluster. That stops payments, and loses what is answered after the backup.

**Cause.** The advice was wrong. `drain --hand-over` gives the node its place back while the shard serves, and the removal then works.

**Fix.** The refusal names the process that must hand over, and the runbook has that step.

**Test.** `a_replica_set_whose_node_was_replaced_is_removed_by_the_steps_that_the_refusal_names` in `crates/clockwork/tests/command_line/procedures.rs`.

**Cost.** The fix costs nothing.
