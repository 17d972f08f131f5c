# The arbiter and a spare with a place go back together, unseen by a replica that has restarted

Severity: lost data. Status: open.

**How it shows.** As in [the case that was fixed](spare-with-a-place-goes-back-with-the-arbiter.md), the spare has answered with the replaced node as its witness. Its disk and the arbiter's go back while that witness is out of reach.
But the other replica has restarted too, and so has not heard the witness. It and the spare catch the arbiter up to the old epoch. It was staged in the simulator.

It takes a cluster file that gives the spare and the arbiter different machines. If that is true, these are two failures, and beyond f. If they share one, give them the same host or `machine`, and the shard waits.

**What failed.** To doubt such a spare always stops the shard [after any power cut](power-cut-waits-for-an-absent-node.md) once the replaced node is gone for good. A replica could keep on its disk which standbys it has heard. That was not built.

**Test.** The scenario `rule-21-two-disks-go-back-and-a-replica-restarts`, which is expected to fail.
