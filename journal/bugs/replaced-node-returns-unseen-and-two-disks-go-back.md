# A replaced node returns unseen, and the disks of the arbiter and of its successor go back

Severity: lost data. Status: closed on 2027-01-08.

**Closed by [the replicated arbiter](../decisions/leases.md).** Every quorum of the voters remembers the later epoch, so a cold start waits for its true members. The rest of this entry describes the old arbiter.

**How it shows.** A spare has taken the place of a node. That node returns as a standby only while the other replica is out of reach, and the spare answers with it as its witness. Then the spare's disk and the arbiter's go back, and the witness is
out of reach in turn. The other replica and the spare catch the arbiter up to the old epoch. It was staged in the simulator. A node of another shard that stands in can play the same part, if the other replica restarts.

It takes a cluster file that gives the spare and the arbiter different machines. If that is true, these are two failures, and beyond f. If they share one, give them the same host or `machine`, and the shard waits.

**What was tried.** A standby that the replica [has heard](spare-with-a-place-goes-back-with-the-arbiter.md), even [before a restart](two-disks-go-back-and-a-replica-restarts.md), is awaited. To doubt the spare always stopped the shard after any power cut.

## Why no fix keeps the other promises

Take three runs. In each, `r0s0` and `spare0` have the places, and `r1s0` has long been away.

- In run A, the power fails, and all but `r1s0` come back with sound disks. The shard must resume (P27).
- In run B, `r0s0` is destroyed, and `r1s0` returns. Only one machine is down, so the shard must go on with those two (P22).
- In run C, `r0s0` is only cut off, and all else is as in B. Then comes the power cut of A, in which the two disks go back.

`spare0` and `r1s0` cannot tell C from B, so they answer. `r0s0` and `spare0` then cannot tell C from A, so they resume. Only the cluster file can say that C is one failure, and where it does, the shard gives up A.

## With three replicas

There it takes three disks, and no replacement. One replica answers with two witnesses. Its disk goes back, and so do the arbiter's and that of one witness, which the file puts on two machines. The other witness is out of reach.
A developer who attacked Rule 21 staged it in the simulator. The others cannot tell it from a run in which that last spare is dead and those three machines lose power with sound disks, after which the shard must resume (P22, P27).

**Tests.** The scenarios `rule-21-two-disks-go-back-and-a-replaced-node-returns-unseen` and `rule-21-three-disks-go-back-and-a-witness-is-unheard`, which are expected to fail.
