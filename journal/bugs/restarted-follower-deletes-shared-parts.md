# A restarted follower deleted parts that every base needs

Severity: lost data. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of [the continuous backup](../decisions/continuous-backup.md), on real processes.

**How it showed.** The upload of a base's `attempt` file got status 504, and took effect four seconds later, after its repeat had been swept. Once that base had expired, a restart of the follower destroyed every kept moment. `status` still called the backup restorable.

**Cause.** An attempt without a base was taken for an unfinished one, and its whole folder was removed. Later bases keep their unchanged parts in that folder.

**Fix.** One function now says which parts go, for attempts and expired bases alike: those that no kept base lists. While some such list cannot be read, none goes. See [the decision](../decisions/backup-checks.md).

**Test.** `an_attempt_that_lands_late_takes_no_part_from_a_kept_base` and the seeded test in `admin/src/backup/continuous/simulation`. They replace `restarted_follower_deletes_parts_that_every_base_needs.py`.
