# A restarted spare was believed beside a blank replica

Severity: lost data. Status: fixed.

**How it showed.** Three replicas and two spares. One replica answered with both witnesses, and came back blank. One spare went back with the arbiter, whose machine it shared although no cluster file said so, and the other was cut off.
The rest caught the arbiter up to the old epoch. It was staged in the simulator, where 422b011c fails too. For two spares another fix had hidden it, until [that one was narrowed](blank-disk-counts-twice-in-a-doubt.md).

**Cause.** Rule 21 suspected a restarted spare only while a replica was silent. A blank one says as little of an epoch that it had with a silent process.

**Fix.** With `min_copies` above 2, a blank replica beside a silent process has restarted spares suspected too.

**Test.** The scenario `rule-21-blank-replica-and-a-spare-that-goes-back`.

**Cost.** [A power cut can stop such a shard](power-cut-with-a-blank-replica-and-a-dead-spare.md).
