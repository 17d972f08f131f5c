# Archivers starved each other in a far bucket

Severity: stall. Status: fixed. Date: 2027-01-09.

**Found by** an independent test of the archive: `testing/regressions/archive/archivers_starve_each_other_in_a_far_bucket.py`.

**How it showed.** With 150 ms for a call, three archivers left shards 34 to 41 s behind.

**Cause.** Such a bucket allows about two commits a second in all. Every batch, merge and heartbeat needed one of its own, so the demand was higher, and a pause after every sixth commit did not share the turns out. A late batch was also no larger than any other, so a lag never shrank.

**Fix.** All changes that one archiver has waiting go into one commit. After each it leaves the others as much time as its own took, for each of them. A batch grows while the one before it is uncommitted. See `crates/archive/src/writer/committing.rs`.

**Rejected.** A sequence of commits for each archiver would be a new format, and readers would need all of them.

**Test.** `all_changes_that_wait_for_a_slow_commit_share_the_next`, in `crates/archive/src/writer/tests/several.rs`. In the script the worst lag is now 12 s.

**Cost.** Beside other archivers, each waits up to 1.5 s between commits. In a folder that is some milliseconds.
