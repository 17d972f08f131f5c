# One bad read made the follower delete a sound segment

Severity: lost data. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of [the continuous backup](../decisions/continuous-backup.md), on real processes.

**How it showed.** While the follower packed a volume, a bucket answered one read with an error under status 200. The follower removed that segment, and no later moment could be restored until the next base.

**Cause.** A segment that could not be read was taken for rubbish, both in packing and in resuming.

**Fix.** A file counts as wrong or missing only after three reads. It is then marked as damaged in memory, and read again later. Nothing is removed for that, and expiry keeps whatever would be needed with or without the damaged files.

**Test.** `backup/one_bad_read_makes_the_follower_delete_a_sound_segment.py`, which now sends four wrong replies, and the seeded test in `admin/src/backup/continuous/simulation`.
