# A blank replica's word lets an old arbiter fork the shard

Severity: lost data. Status: fixed.

With two spares, one replica and one spare are paused, and the shard goes on with the others. The serving replica and the arbiter then come back with empty disks, while the serving spare is out of reach. The two that wake catch the arbiter up to the old epoch and go on from it, although that spare has every later answer.

**Cause.** Rule 21 takes the blank replica's word that it knows of no later epoch. It assumes that no disk has failed but on the arbiter's machine, even when it can see that one has.

**Fix.** While a replica or spare is silent, a process that has restarted with no configuration counts as silent too.

**Cost.** After a restart of the arbiter, a shard with one blank replica and one silent spare waits for that spare or for an operator.

**Test.** The scenario `rule-21-blank-replica-vouches-for-nothing`.
