# A former spare is overlooked when the arbiter is in doubt

Severity: lost data. Status: open.

In a cluster of two shards and one spare, `r1s1` is moved to the spare and back. It goes on standing by for shard 0. Later `r1s0` and the spare are paused, and `r0s0` serves with `r1s1` as its witness. The arbiter comes back with a disk from before that, while those two are out of reach. `r1s0` and the spare catch it up to the old epoch, and the shard forks. Only the arbiter's disk has failed.

**Cause.** Rule 21 counts one standby of unknown name for each spare that has a place. But a node that was displaced once stands by for good, even when it or the spare has another place since.

**Test.** The scenario `rule-21-former-spare-must-vouch`.
