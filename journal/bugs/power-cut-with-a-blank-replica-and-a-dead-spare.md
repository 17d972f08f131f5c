# After a power cut, three replicas of which one is blank wait for a dead spare

Severity: stall. Status: closed on 2027-01-08.

**Closed by [the replicated arbiter](../decisions/leases.md).** The voters need no word of any node. With only 2f+1 voters the shard still waits if the absent machine has a voter that has not been dropped. The rest of this entry describes the old arbiter.

**How it shows.** Three replicas and two spares, of which one is dead. The power fails, and one replica comes back blank. The arbiter stays in doubt until that spare is back, or until `recover rebuild-configuration`. It was staged in the simulator,
where 422b011c resumes. That breaks P27.

**Cause.** The blank replica may have answered with both spares, in an epoch that the arbiter and the other spare have forgotten together.

**What failed.** Resuming there [lost answers](blank-replica-and-a-spare-that-goes-back.md), in a run that by reading looks just the same to every process.

**Test.** The scenario `rule-21-blank-replica-and-a-dead-spare-after-a-power-cut`, which is expected to fail.
