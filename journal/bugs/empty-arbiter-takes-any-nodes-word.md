# An empty arbiter takes the word of any node of the pool

Severity: security. Status: open.

**How it shows.** It was found by reading. While an arbiter has nothing stored for a shard, as after it has lost its disk, the stolen key of another shard's node may write that shard's configuration.

**Cause.** Any node of the pool may have taken a place in that shard, and may be the only one that can catch the arbiter up. Only the lost record could say which.

**What was tried.** It is [fixed](doubt-gives-any-node-a-part.md) wherever something is stored. To refuse here too would leave a shard whose replicas have all been replaced waiting for an operator, and was not tried.

**Test.** `a_node_of_another_shard_has_no_part_while_nothing_is_stored`, which is expected to fail.
