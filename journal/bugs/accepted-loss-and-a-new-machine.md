# Members that run on out of reach fork a shard that was given a new machine

Severity: wrong answer. Status: open.

A replica and the only spare are cut off from the retired replica, the arbiter and the operator, but not from their gateways. The operator runs `recover accept-loss` without turning them off,
and then adds a spare or lowers `min_copies` so that the shard can answer. Both sides answer until the old members reach the arbiter again.

**Cause.** Rule 20 lets members do without the arbiter while the silent processes that they know of are too few for an epoch. They cannot know of a change that is made out of their reach.

**Why it is open.** To the old members this is the same as a replica and the arbiter being down. The only fix is to stop then, which breaks the promise that payments go on without the arbiter while
the members stay. Members that were frozen can tell, and [do stop](accepted-loss-forks.md). So do those that miss a spare as well as the replica.

**Test.** The scenario `rule-20-cut-off-members-and-a-new-machine`, which is expected to fail.
