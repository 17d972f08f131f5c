# A doubt waited for ever for a replica that had become another shard's

Severity: stall. Status: fixed.

A spare had a place in one shard, and came back with a disk from before that while the arbiter was in doubt. Another shard recruited it. The first shard then waited for its word until an operator rebuilt the configuration, although it heard that
process. The simulator's profile `old-arbiter` showed it.

**Cause.** The witness of a process that has a replica cannot vouch without that replica. This went by a replica of any shard in the pool.

**Fix.** It goes by a replica of the shard that asks.

**Test.** The scenario `rule-21-replica-of-another-shard-still-vouches`.

**Cost.** None.
