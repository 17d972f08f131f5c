# A request was placed by a clock that was still being set

Severity: wrong answer. Status: fixed.

**How it showed.** The simulator's seed 934000315 at 65147b3b. A member listened to the other clocks after a pause, and its own was 3 ms behind. A request that arrived meanwhile got an earlier position than one that another shard had
answered before it was sent. No balance was wrong.

**Cause.** Such a member closes no slot, as its clock is not to be believed. But it noted by that clock when each request had arrived, and later filled the slots from there on.

**Fix.** When a member has listened, the requests that wait count as having arrived just then (Rule 14). To do so only while it listened was a slot too early, and the seed still failed.

**Test.** The scenario `request-arrives-while-the-clock-is-set`.

**Cost.** Those requests cannot use the last few slots before the listening ends.
