# Without routers, a replica that no gateway reaches stays the only member

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** It was the limit of [an earlier fix](only-member-replica-hears-only-its-witness.md). An independent review staged it on real processes.

**How it showed.** In a cluster of one shard without routers, one replica served beside a witness. It was cut off from the other replica, which came back, and the gateways did not call it. No payment was decided in the 20 s that were watched.
Only one machine is at fault, so that breaks FAULT-3.

**Cause.** Such a replica learns from the routers' silence that it is cut off. Without routers, the nodes see only an idle cluster.

**Fix.** Without routers, the gateways themselves are the evidence. Each tests its connections every second, even to a node that does not serve. So a member that has had no ping and no request for 3 s says that it is cut off,
and a joiner says so after half of that time. The witness then decides as it does with routers, and no message has changed. A cluster that no gateway calls stays as it is, since both replicas say the same.

We first thought of counting requests alone. But the client sends none to a node that does not serve, so the returning replica would never have had one.

**What failed.** Our first control had `hung_after` at 30 s, and stalled with routers too. That setting is also how long a replica waits for its routers.

**Tests.** `known/gateways_cannot_reach_the_only_replica.py`, and the scenario `gateways-cannot-reach-the-only-replica`.

**Cost.** The shard is stopped for a little over 3 s. While one gateway still reaches the member, the member stays, and the other gateways wait.
