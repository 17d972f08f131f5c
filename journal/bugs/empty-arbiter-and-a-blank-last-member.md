# A stale replica went on by itself after the arbiter and the last member came back empty

Severity: lost data. Status: fixed.

**How it showed.** With `min_copies = 1`, one replica answered alone. It and the arbiter then came back with empty disks. The other replica caught the arbiter up to its own old epoch, and the shard served without those answers. No disk had them any more, but nobody was told.

**Cause.** Rule 21 counted blank processes only beside a silent one.

**Fix.** An empty arbiter stays in doubt if the blank processes could have answered alone, unless the newest epoch is still open. `recover rebuild-configuration` ends that, once the operator takes the risk.
An arbiter that has a configuration is caught up as before, since nothing shows that it has forgotten.

**Test.** The scenario `rule-21-empty-arbiter-and-a-blank-last-member`.

**Cost.** After the arbiter and `min_copies` of a shard's machines have lost their disks together, the shard waits for an operator even if the remaining replica has every answer.
A replica that restarts while it copies a checkpoint looks just as blank, and so does a spare that has never reached the arbiter. With one of those, it takes one lost disk fewer.
