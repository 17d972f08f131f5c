# A replica that was given up, but runs on out of reach, catches an old arbiter up

Severity: lost data. Status: closed on 2027-01-08.

**Closed by [the replicated arbiter](../decisions/leases.md).** Nodes no longer catch the arbiter up, and every quorum of the voters remembers the later epoch. The rest of this entry describes the old arbiter.

**How it shows.** A replica and the only spare are cut off, and run on. The operator runs `recover give-up` for that replica without turning them off, as the command says to, and adds a spare, with which the shard goes on.
The arbiter then comes back with a disk from before that, and is reached only by the first two. They catch it up to an epoch after which another has answered, and can go on from there. It was staged in the simulator.

**Cause.** [An added spare is eligible](cluster-file-changes-behind-a-partition.md) if those that do not know of it are too few for an epoch. One that was given up is not counted, but it does not know that.

**What was tried.** Processes that were frozen or turned off can tell, and [do wait](frozen-replica-that-was-given-up-caught-up-an-old-arbiter.md).

## Why no fix keeps the other promises

Take three runs. In each, `r1s0` and `spare0` lose `r0s0` and the arbiter at the same moment.

- In run A, `r0s0` is destroyed, and the arbiter is down for a time. When it returns the shard must resume, however long that took (P31).
- In run B, `r1s0` and `spare0` are destroyed. The operator gives them up and sets up another machine. The shard must answer again, or a sound replica with every answer would be of no use.
- In run C, those two are only cut off, and the operator does as in B. The arbiter then returns to them with the disk that it had in A.

`r0s0`, the arbiter and the operator get the same messages in B and C, so the shard answers in C. The other two get the same messages and read the same clocks in A and C, so they resume in C too. A lease would only move the
limit: it breaks A for every outage that is longer than the wait in B. Only the operator can tell B from C, by looking at the machines.

**Test.** The scenario `rule-21-given-up-replica-is-only-cut-off`, which is expected to fail.
