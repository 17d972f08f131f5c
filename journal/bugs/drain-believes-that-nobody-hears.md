# `drain` said "Drained" when it had reached no replica

Severity: false all-clear. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the operator's commands. Release 0.3 has it too.

**How it showed.** A firewall closed every `admin` port. `drain spare0` exited with 0, and the spare ran on.

**Cause.** A silent process counted as down if no replica heard it. That was also true when no replica had answered.

**Fix.** It takes the word of a replica that would hear it. Without that, `drain` refuses. `move` and the removals go on, and say that the process must be turned off. They revoke its certificate,
and a disk must be able to move to a new host while its whole shard is down.

**Tests.** `a_silent_spare_is_not_called_drained_while_no_replica_answers`, and `operating/drain_says_drained_when_no_admin_port_answers.py`.

**Cost.** `drain` of a process that is truly down fails while all the replicas are too.
