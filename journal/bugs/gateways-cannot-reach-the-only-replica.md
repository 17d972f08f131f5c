# Without routers, a replica that no gateway reaches stays the only member

Severity: stall. Status: open. Date: 2027-01-09.

**Who found it.** It was the limit of [an earlier fix](only-member-replica-hears-only-its-witness.md). An independent review staged it on real processes.

**How it showed.** In a cluster of one shard without routers, one replica served beside a witness. It was cut off from the other replica, which came back, and the gateways did not call it. No payment was decided in the 20 s that were watched.
Only one machine is at fault, so that breaks FAULT-3.

**Cause.** Such a replica learns from the routers' silence that it is cut off. Without routers, the nodes see only an idle cluster.

**Fix.** None was tried. The returning replica could tell the witness that gateways call it in vain.

**What failed.** Our first control had `hung_after` at 30 s, and stalled with routers too. That setting is also how long a replica waits for its routers.

**Tests.** `known/gateways_cannot_reach_the_only_replica.py` is expected to fail. It holds with routers.
