# A witness kept the alarm after the runbook's steps

Severity: stall. Status: fixed.

Replicas disagreed while a witness stood in. The operator restarted every replica, and the witness still forbade any new epoch.

**Cause.** Only a restart cleared the alarm, and the runbook named only replicas.

**Fix.** Once it hears that every replica has restarted, the witness becomes a new incarnation without the alarm. It does not seal instead, as the first replica to come back could then serve alone with a wrong balance.

**Test.** `a_witness_lets_go_of_the_alarm_once_every_replica_has_restarted` in `crates/clockwork/tests/command_line/disasters.rs`.

**Cost.** The fix costs nothing.
