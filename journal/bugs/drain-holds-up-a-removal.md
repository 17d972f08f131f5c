# A replica that could not drain kept a removal from ending a stop

Severity: stall. Status: fixed.

**How it showed.** One of three replicas was asked to drain, and could not be spared. Another was then lost, with no spare to stand in, and the operator removed it from the cluster file. The two that were left stayed sealed. A generated script showed it in the simulator.

**Cause.** `min_copies` fell only once as many machines had a replica that did not drain.

**Fix.** A member that drains counts toward a lower number, unless it is the one that was removed. It then stays until the shard can spare it.

**Test.** The scenario `removal-while-another-replica-drains`.

**Cost.** None is known.
