# A former spare is overlooked when the arbiter is in doubt

Severity: lost data. Status: fixed.

In a cluster of two shards and one spare, `r1s1` is moved to the spare and back. It goes on standing by for shard 0. Later `r1s0` and the spare are paused, and `r0s0` serves with `r1s1` as its witness. The arbiter comes back with a disk from before that, while those two are out of reach. `r1s0` and the spare catch it up to the old epoch, and the shard forks. Only the arbiter's disk has failed.

**Cause.** Rule 21 counts one standby of unknown name for each spare that has a place. But a node that was displaced once stands by for good, even when it or the spare has another place since.

**Fix.** Each replica's word says how many nodes of other shards it has heard stand by that have not vouched, and those count as silent. So do the shard's own nodes that have lost their places.

**What failed.** A former spare first ceased to stand in once it had a place again. That took the last witness from a cluster whose spare had died, as `blank-node-is-a-witness-of-another-shard` showed.

The count alone was not enough either, as a replica that has restarted has forgotten whom it heard (`rule-21-restarted-replica-forgets-a-former-spare`). If no replica has kept running, one such node is now assumed.

**Cost.** One byte in a heartbeat during a doubt. In a cluster of several shards, one that has a replica away waits if its other replica and the arbiter restart together.

**Test.** The scenario `rule-21-former-spare-must-vouch`.
