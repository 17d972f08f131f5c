# A backup turns from one slow replica to another

Severity: stall. Status: open. Date: 2027-01-09.

**Who found it.** An independent test of [the fix for a weaker source](backup-stays-with-the-weaker-replica.md), in one run.

**How it showed.** Two of three replicas had links that carried less than the log. The backup began with one of them, turned to the other, and had not ended after 75 s. Release 0.3 asks the sound first replica, and took 1 s.

**Cause.** It turns to the next replica, and only the first source is on trial.

**Fix.** None was built. It should go back to the replica that it passed over.

**Tests.** `backup/backup_turns_from_one_slow_replica_to_another.py` is expected to fail. CI skips it, as it demands a rate.
