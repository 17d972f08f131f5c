# Processes that could not know of an added spare caught an old arbiter up

Severity: lost data. Status: fixed.

**How it showed.** It was found by reading, and staged in the simulator in two ways. In both, the arbiter became sure of an old epoch although a later one had answered.

- A cluster has no spare. One replica is cut off, and the other goes on with a spare that is added. The arbiter comes back with an old disk, and the first replica catches it up alone. With a second added spare it could then fork the shard.
- A replica has refilled its disk but is not yet admitted, and is cut off together with the witness. The only listed replica goes on with an added spare. The two catch the old arbiter up.

**Cause.** [An added process is eligible](cluster-file-changes-behind-a-partition.md) if those that do not know of it are too few for an epoch, or have no listed replica. But they could still end a doubt, and find the rest of an epoch afterward.

**Fix.** While a replica is silent, a doubt ends only if those that vouch are on `min_copies` machines, with a listed replica among them (Rule 21, `membership/vouching.rs`).

**Test.** The scenarios `rule-21-first-spares-are-added-behind-a-partition` and `rule-21-lone-replica-finds-an-added-spare`.

**Cost.** In a cluster with fewer than f spares, an arbiter that restarts while too many replicas are away stays in doubt until one is back, or until `recover rebuild-configuration`. Such a shard serves nothing meanwhile in any case.
A shard also waits if its only listed replica is silent while the arbiter is in doubt, which takes three failures.
