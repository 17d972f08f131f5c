# A replica cleared the state that a lost feed needed, as it did not hear the member with the gap

Severity: lost data. Status: fixed.

**How it showed.** It was found by reading, and staged in the simulator. One member had lost its feed, and had yet to report that. The other had just copied from it, and did report the gap.
A third replica had the only state from before the gap, heard only the first member, and cleared its disk to copy a checkpoint.

**Cause.** In a shard with enough replicas, it took no word of a gap for no gap.

**Fix.** It copies beside its files unless every member replica has told it of its feed.

**Test.** The scenario `unlisted-replica-misses-the-member-with-the-gap`.

**Cost.** The disk of a second checkpoint during such a copy, where there is room for it.
