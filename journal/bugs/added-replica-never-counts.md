# An added replica that shared a machine never raised the number of copies

Severity: lost data. Status: fixed.

The files asked for three copies, and the third replica was on the machine of another, as it is if a spare there has taken a place. The shard stayed at two copies for good, although a spare on a third machine had room. The simulator showed it.

**Cause.** `min_copies` rises only once that many machines have a replica, and a replica was moved only if the machines were fewer than `min_copies`. Each waited for the other.

**Fix.** A replica is also moved if the machines are fewer than the replicas' files ask for.

**Test.** The scenario `added-replica-shares-a-machine`.
