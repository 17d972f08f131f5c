# `replica remove` returned before the nodes had drained

Severity: false report. Status: fixed.

In a cluster without spares, `replica remove` asked for the cluster file to be copied although every node had it, and did not wait for the drain or revoke the certificates.

**Cause.** It took the other replicas' old number of replicas for an old file. They keep that number until the removed ones have left, and that epoch may wait 10 s after the last.

**Fix.** It goes by the other replicas only where the removed node does not answer.

**Test.** The fault test `a_third_replica_with_min_copies`, which failed on an idle machine.

**Cost.** None.
