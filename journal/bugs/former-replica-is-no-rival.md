# Members answered on beside a spare that still had a replica's folder

Severity: wrong answer. Status: fixed.

**How it showed.** [The model](../decisions/model-check.md) found it, and the simulator confirmed it. A spare is cut off while a home node takes its place back, and so keeps its folder. Both replicas are then cut off, and run on.
The operator accepts their loss, and the shard goes on from that folder with the other spare. Both sides serve.

**Cause.** Members need no arbiter while those that they miss have no replica. Once every place was back with its home node, they took that to be true of all spares.

**Fix.** The configuration lists the former replicas and recruits, until an epoch's proposer has heard them without their folders. They count as replicas for the lease (Rule 20).

**Test.** The scenario `rule-20-former-replica-keeps-its-folder`.

**Cost.** Until that next epoch, payments stop if the arbiter and `min_copies` other processes, with such a one among them, are all away. The configuration has a new field.
