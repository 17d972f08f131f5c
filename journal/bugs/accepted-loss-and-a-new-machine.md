# Members that run on out of reach fork a shard that was given a new machine

Severity: wrong answer. Status: closed on 2027-01-08.

**Closed by [the replicated arbiter](../decisions/leases.md).** Only a quorum of the voters renews a lease, so the old members stop however few the others seem. The rest of this entry describes the old arbiter.

A replica and the only spare are cut off from the retired replica, the arbiter and the operator, but not from their gateways. The operator runs `recover accept-loss` without turning them off,
and then adds a spare or lowers `min_copies` so that the shard can answer. Both sides answer until the old members reach the arbiter again.

**Cause.** Rule 20 lets members do without the arbiter while the silent processes that they know of are too few for an epoch. They cannot know of a change that is made out of their reach.

**What was tried.** Members that were frozen can tell, and [do stop](accepted-loss-forks.md). So do those that miss a spare as well as the replica. A process that the old members may not know of is now
[kept out of an ordinary epoch](cluster-file-changes-behind-a-partition.md), but that cannot be done after an accepted loss, for the reason below.

## Why no fix keeps the other promises

Take three runs. In each, `r0s0` and the spare are the members, and `r1s0` is retired.

- In run A, `r1s0` and the arbiter are down. The members must go on answering, as payments outlast the arbiter while the members stay (P31).
- In run B, both members are destroyed. The operator accepts the loss and sets up another machine. The shard must answer again, or `accept-loss` would be of no use.
- In run C, the members are cut off from `r1s0`, the arbiter and the operator, and the operator does as in B.

The members get the same messages and read the same clocks in A and C, so they answer in C. Everybody else gets the same messages in B and C, so they answer too. Only the operator can tell B from C, by looking at
the machines. That is why the command names them, and tells the operator to turn them off first, which is the condition of P84.

**Test.** The scenario `rule-20-cut-off-members-and-a-new-machine`, which is expected to fail.
