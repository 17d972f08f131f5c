# An empty arbiter took the word of any node of the pool

Severity: security. Status: fixed.

**How it showed.** While an arbiter had nothing stored for a shard, as after it had lost its disk, the stolen key of another shard's node could write that shard's configuration.

**Cause.** Any node of the pool may have taken a place in that shard, and only the lost record could say which.

**Fix.** Such a node has no part until a stored configuration names it. The shard's home nodes and spares follow its configurations even while they serve no part of it, so one of them catches the arbiter up.

Asking the node's home shard whether it has been displaced was rejected, since the same key can write that shard's configuration.

**Test.** `an_empty_built_in_arbiter_gives_no_part_to_another_shards_node`, and its twin for etcd. `security/empty_arbiter_with_only_other_shards_nodes.py` shows that a shard which only such nodes
serve still catches its arbiter up.

**Cost.** If every home node and every spare of a shard is gone or has missed its last epoch, and the arbiter's disk is lost too, the shard needs `clockwork recover rebuild-configuration`.
