# The simulator stopped waiting for a feed, and then blamed it for its hole

Severity: false report. Status: fixed. The fault was in the check, which was the same in c86cc828.

**How it showed.** Seed 10023299 at 9f0880a1 failed with "the feed has a hole". A destroyed replica had rejoined with the feed after the floor, and was to fetch the older part in
its next round, up to a second later. Both other replicas had all of it.

**Cause.** The audit's wait and its verdict had a condition each. The wait ended as soon as any feed passed three quarters of its budget, here after 40 ms, when a peer's feed grew past that mark.
The verdict rightly takes a feed that fills up during the audit for no excuse. So the replica had 40 ms of the 10 s that the audit allows.

**Fix.** The audit waits, for the same 10 s at most, until the verdict itself holds. The verdict is unchanged.

**Test.** The seed, which is the same run up to the audit. The replica fills its hole after 0.9 s, and the rest of the audit passes. There is no script, as the bug needs a feed to pass that mark
within the audit's first second.

**Cost.** None to the product.
