# Any node could write another shard's configuration after the arbiter restarted

Severity: security. Status: fixed.

**How it showed.** In a cluster with a spare, the key of `r1s1` caught the arbiter up with a made-up configuration of shard 0, after a restart or an election in etcd.

**Cause.** The built-in arbiter asked whether the *caller's* configuration named the caller. The guard of etcd took one that was in doubt for none.

**Fix.** Both go by what is stored, in doubt or not.

**Test.** `a_doubt_of_the_built_in_arbiter_gives_no_part_to_another_shards_node`, and its twin for etcd.

**Cost.** If the arbiter's disk is too old to name any process that still has the newest configuration, and none of the shard's own nodes or spares has it, the shard needs
`clockwork recover rebuild-configuration`.

The same held [while nothing was stored](empty-arbiter-takes-any-nodes-word.md).
