# The follower panicked when a replica was removed

Severity: a stop. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of [the continuous backup](../decisions/continuous-backup.md), on real processes.

**How it showed.** After `replica remove`, the follower aborted with an index out of bounds.

**Cause.** It chose the processes to report to at its start, and looked their numbers up in the current cluster file.

**Fix.** It chooses them from the current file at each connection.

**Test.** `backup/follower_panics_when_a_replica_is_removed.py`.
