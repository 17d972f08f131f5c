# A restarted witness made a replica say that no spare had room

Severity: false report. Status: fixed. Date: 2027-01-09.

**Who found it.** The simulator, with seed 1200011298 of `old-arbiter` at 0387cf31. We traced it only now, on a build of that commit.

**How it showed.** A replica could not get the next epoch from the arbiter. Its witness came back blank, and the replica warned that its peer could not be replaced.

**Cause.** [That warning waits until every member is heard](cut-off-member-says-that-no-spare-has-room.md). The new process had the witness's name, and so passed for it.

**Fix.** A member that has restarted does not count as heard.

**Test.** The scenario `restarted-witness-says-nothing-of-its-room`, which failed before the fix. Our first script passed, as its witness had room itself.

**Cost.** None.
