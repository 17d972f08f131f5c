# Members whose loss was accepted, and that run on out of reach, catch an old arbiter up

Severity: lost data. Status: closed on 2027-01-08.

**Closed by [the replicated arbiter](../decisions/leases.md).** Nodes no longer catch the arbiter up, and the old members get no lease. The rest of this entry describes the old arbiter.

**How it shows.** The members are cut off, and run on. The operator accepts their loss without turning them off, as the command says to, and the shard answers without them. The arbiter then comes back with a disk from before that, and
only the old members reach it. They are still open in its epoch, so they catch it up, and have a lease again. [The model](../decisions/model-check.md) found it, and the simulator confirmed it.

**What was tried.** Members that were frozen can tell, and [do wait](frozen-members-catch-up-an-old-arbiter.md). These could wait whenever their lease has run out, but that breaks run A below.

Frozen members do not wait either if the shard has gone on from the folder of a node that had been replaced, as they then miss no replica. To have them wait for such a node was built and undone. It stopped the shard in
`rule-21-replica-of-another-shard-still-vouches`, where the replaced node is dead. Only the model has shown that case.

## Why no fix keeps the other promises

Take three runs. In each, `r0s0` and `spare0` are the members, and hear neither `r1s0`, `spare1` nor the arbiter for a while.

- In run A, `r1s0` and `spare1` are dead, and the arbiter is down. When it returns the shard must resume (P31). Every shard is in this state after an accepted loss, until the dead machines are replaced.
- In run B, both members are destroyed. The operator accepts the loss, and the shard must answer again.
- In run C, the members are only cut off, and the operator does as in B. The arbiter then returns to them with the disk that it had in A.

The members get the same messages and read the same clocks in A and C, and everybody else does in B and C. Only the operator can tell B from C, by looking at the machines, which is the condition of P84.

**Test.** The scenario `rule-21-running-members-whose-loss-was-accepted`, which is expected to fail, and `the_known_issues_with_processes_that_run_on_are_found` in the model.
