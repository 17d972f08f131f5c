# A replica that has rejoined may never have heard a former spare

Severity: lost data. Status: open.

**How it shows.** In a cluster of several shards, `r1s1` has once been a spare, and still stands by for shard 0. `r1s0` restarts and rejoins while it cannot hear `r1s1`. Then `r1s0` and the spare are paused, and `r0s0` answers with `r1s1` as
its witness. The arbiter comes back with a disk from before that, while those two are out of reach. `r1s0` and the spare catch it up to the old epoch, from which the shard can fork. It was seen only in the simulator.

**Cause.** A replica knows of former spares only by having heard them since it started. One is assumed if no replica has seen a configuration since its start, but a replica that has rejoined has seen one.

**A fix** would have the configuration name every node that may stand in, before it does. That changes the arbiter's format and the model, and was not tried. To assume a former spare always would stop such a cluster whenever a replica
falls silent together with the arbiter, or with a member of etcd whose loss raises a doubt.

**Test.** The scenario `rejoined-replica-never-heard-a-former-spare`, which is expected to fail.
