# `replica remove` took away a disk that still counted

Severity: lost data. Status: fixed.

Of three replicas one was falsely evicted, and the last was removed. One destroyed machine then lost the payments in between.

**Cause.** The command counted a standby in place of the removed replica, although a witness has the log only from then on.

**Fix.** It refuses unless enough of the replicas that stay are members, and looks again after the drain, before it revokes anything.

**Test.** `a_replica_set_is_not_removed_while_a_witness_would_have_to_take_its_place` in `crates/clockwork/tests/command_line/changes.rs`.

**Cost.** A removal waits until the other replicas are back.
