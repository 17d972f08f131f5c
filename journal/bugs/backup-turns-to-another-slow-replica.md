# A backup turns from one slow replica to another

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [the fix for a weaker source](backup-stays-with-the-weaker-replica.md), in one run.

**How it showed.** Two of three replicas had links that carried less than the log. The backup began with one of them, turned to the other, and had not ended after 75 s. Release 0.3 asks the sound first replica, and took 1 s.

**Cause.** It turns to the next replica, and only the first source is on trial.

**Fix.** Every source is on trial whenever it is behind, and one that is slower than the log is left for the best of the others. An untried source counts as the best. The rule is in `protocol/src/transport/ranking.rs`, which does no I/O, and the copier's own trial is gone. The copy keeps the log that it has when it turns.

**Tests.** `backup/backup_turns_from_one_slow_replica_to_another.py`, which CI skips as it demands a rate, and `slow_sources_are_tried_once_each_on_the_way_to_a_sound_one`.
