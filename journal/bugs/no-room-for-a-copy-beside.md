# A copy beside a retired replica's files overran `disk_budget`

Severity: stall. Status: fixed.

**How it showed.** After two false evictions a folder grew from 597 to 958 MiB, with a budget of 800, and the node ended with a full disk.

**Cause.** The budget allows for one checkpoint and a quarter, and the two checkpoints had few parts in common.

**Fix.** The replica adds up the parts of both before it copies. If they do not fit, it says so, goes back to its own files, and waits for the witness.
If the shard is still short of copies after `replace_after`, it copies all the same, as the disk may be larger than its budget.

**Test.** The scenario `no-room-for-a-copy-beside`.

**Cost.** With no room and no other spare, the shard waits for the witness for up to `replace_after`. The replica loads its checkpoint once more.
Without `disk_budget` there is no limit to go by.
