# The only member replica heard nobody but its witnesses

Severity: stall. Status: fixed.

**How it showed.** A campaign of the simulator found it, with seed 932000460 of `lasting-faults`, at 65147b3b and at d8cb59c0. One replica was the only member, beside witnesses. A partial cut left it those witnesses and the arbiter, but no router and no other replica.
Another replica had caught up and heard everybody, but no request was decided until the cut healed. That is within f, and broke P22.

**Cause.** The members all heard each other, so none sealed. The member replica did not hear the joiner, and a witness did not seal for one.

**Fix.** A replica that only witnesses link to another asks its routers for a sign of life, and reports that it is cut off if it gets none for a second. A witness then seals, if another replica is ready, is not cut off, and
makes up `min_copies` with the witnesses. Plans shun the replica that was cut off, and one that keeps it waits 1.1 s. What is safe to propose has not changed.

**Tests.** The scenarios `only-member-replica-hears-only-its-witness`, `cut-off-only-replica-in-both-directions`, `cut-off-only-replica-is-mute` and `cut-off-only-replica-has-no-better-one`.

**Cost.** A report has a new field, so the datagrams have a new version. The shard is stopped for a little over a second.

**What failed.** At first both replicas waited for the same time. When the router died, the joiner could then seem the better one for a moment, and took over in vain.

A cluster of one shard without routers has no router to ask, and [goes by its gateways](gateways-cannot-reach-the-only-replica.md).
