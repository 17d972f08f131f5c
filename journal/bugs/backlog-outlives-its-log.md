# A backlog stayed on the disk during a copy beside a replica's own files

Severity: stall. Status: fixed.

**How it showed.** It was suspected from reading, and then staged in the simulator. A member with [a backlog](joiner-never-catches-up.md) was retired, and had to copy a checkpoint. The backlog's files stayed until that copy had ended,
and took the room that it counted on.

**Cause.** The node only forgot them, as an ordinary copy clears the whole folder.

**Fix.** It removes them, and also one whose write was under way.

**Test.** The scenario `backlog-outlives-its-log`. The simulator's check of disk use had excused any backlog. It now demands, at each checkpoint and each copied part, that a folder has no more such files than its node will remove,
and that none is left once the cluster has recovered.

**Cost.** None.
