# A witness that could not save its entries kept its shard from releasing a blank replica

Severity: stall. Status: fixed.

**How it showed.** In the simulator. A witness was full, and had no room to save entries either. It restarted together with the only member replica, and the retired replica came back with an empty disk. The shard stayed stopped with every process running.

**Cause.** The epoch that releases such a replica may do without a full witness (Rule 16). But a node gives only one reason for being unhealthy, and `unsaved` hid `full`.

**Fix.** That epoch may do without a witness that gives either reason. It answers nothing, and the witness keeps its entries until the listed replicas have their changes.

**Test.** The scenario `full-witness-without-room-and-a-blank-replica`.

**Cost.** None.
