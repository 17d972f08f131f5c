# One unanswered upload stopped the backup for half a minute

Severity: lost data in a disaster. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of [the continuous backup](../decisions/continuous-backup.md), on real processes.

**How it showed.** A bucket left one upload of a segment unanswered. No later moment could be restored for 30 s, with no warning. On a slow link the wait once outlasted the nodes' log, and left a gap.

**Cause.** A call was only repeated after its time had run out, and that time has to suit the slowest link.

**Fix.** The follower makes any call to a bucket again after 1.5 s, beside the first, and takes whichever ends first. Calls other than small writes get one second try at a time, and none for a while after a needless one. A folder gets no second tries, since a disk that hangs holds up all calls.

**Test.** `backup/one_unanswered_upload_stops_the_backup_for_half_a_minute.py`, and the test in `place/src/second_try.rs`.

**Cost.** On a link where large calls take over 1.5 s, one of them is doubled for at most a ninth of the time.
