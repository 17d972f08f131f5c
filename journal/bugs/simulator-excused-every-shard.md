# The simulator excused every shard for the trouble of one

Severity: false report. Status: fixed.

**How it showed.** A reviewer found one excuse too wide by reading, and the developer of the fix found the others. A random run passed without recovering if any one shard had no good disk left, or needed an operator to end a doubt. Once one shard had given up answers, had no good disk or had its disks ruined,
the copies of no shard were checked. After answers were given up, neither was any shard's agreement between replicas.

**Cause.** Each of those excuses was one flag for the whole run.

**Fix.** Each now names its shard. Before a run ends early, all faults end, and every other shard must have all its replicas and decide a new request.

**Test.** The campaigns. No test shows the narrower excuses catching a bug that the wider ones let through.

**Cost.** None to the product.
