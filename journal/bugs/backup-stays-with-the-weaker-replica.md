# A backup turned to the weaker replica, and never ended

Severity: stall. Status: fixed in part. Date: 2027-01-09.

**Who found it.** An independent test of [the choice of the oldest checkpoint](backup-takes-an-uncompared-checkpoint.md), which caused it.

**How it showed.** One replica wrote its checkpoints slowly, and its link carried less than the log. A backup began with that one, and had not ended after 90 s. Release 0.3 took 2 s.

**Cause.** The replica with the oldest checkpoint is often the weakest. A backup left a source only if a single reply took 5 s.

**Fix.** A source that was chosen for its checkpoint is left if it has not gained on its log in 10 s.

**What is left.** [With three replicas it may turn to another slow one.](backup-turns-to-another-slow-replica.md)

**Tests.** `backup/backup_turns_from_a_sound_replica_to_the_slow_one.py`. CI skips it, as it demands a rate.

**Cost.** Such a backup takes 10 s longer than with 0.3, and may then copy a checkpoint that has yet to be compared.
