# `move` refused a dead machine exactly when its shard waited for it

Severity: stall. Status: fixed.

In a cold start, or with no spare, `move` told the operator to wait until the others had left the dead node out, which they never can.

**Cause.** It treated every member as one that must hand over.

**Fix.** A member that neither the operator nor any process of its shard hears is not drained. The shard's configuration is left as it is, so its disk still counts.

**Test.** `a_dead_machine_is_moved_while_its_shard_waits_for_it` in `crates/clockwork/tests/command_line/procedures.rs`.

**Cost.** The fix costs nothing.
