# While a replica was being added, a real cluster believed an old arbiter

Severity: lost data. Status: fixed.

A third replica had been added to the cluster file, but not yet admitted. One replica was left out, and the other answered with a witness. The arbiter then came back with an old disk while those two were out of reach. The replica that was
left out caught it up to the old epoch on its own word. The simulator's profile `old-arbiter` showed it.

**Cause.** A test cluster, whose `min_copies` is below `replicas`, may believe an arbiter's disk. That compared the configuration's `min_copies` with the file's replicas, and the former rises only when the new replica is admitted.

**Fix.** The node's own file must have `min_copies` below `replicas` too.

**Test.** The scenario `rule-21-growing-cluster-is-no-test-cluster`.

**Cost.** None.
