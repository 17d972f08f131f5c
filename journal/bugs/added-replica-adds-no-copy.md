# An added replica did not raise the number of copies

Severity: lost data. Status: fixed.

After `replica add`, a falsely evicted replica got no witness, and two destroyed machines lost payments although the shard had three replicas.

**Cause.** `min_copies` was fixed for the life of a cluster, and the command wrote the old value down.

**Fix.** The command writes the new value, running processes follow it, and a plan takes it up when the files of all its replicas agree and as many machines have a replica that stays.

**Tests.** The scenario `min-copies-follows-the-replicas`, and `added_replica_does_not_raise_the_copies.py`.

**Cost.** A cluster that grows to three replicas needs a second spare to serve through two failures.
