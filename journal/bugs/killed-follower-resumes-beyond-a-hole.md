# A killed follower left a gap that it could have filled

Severity: lost data. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of [the continuous backup](../decisions/continuous-backup.md), on real processes.

**How it showed.** The follower was killed while a volume's first segment was being retried, and later ones had arrived. After its restart the backup stood still until the nodes' next checkpoint, although they had all the log.

**Cause.** It resumed from the first stretch of its newest volume, whether or not any base led there.

**Fix.** It resumes where the log from a base ends, which is where a restore would end. A running follower does the same when its checks find a hole.

**Test.** `backup/killed_follower_leaves_a_gap_that_it_could_fill.py`, and `a_follower_that_was_killed_at_a_volumes_first_segment_fetches_that_again` in `admin/src/backup/continuous/simulation`.
