# A flood that went from router to router starved a gateway that was new or large

Severity: security. Status: fixed.

**How it showed.** With an `id_memory` of 8 MiB, one key had 190,000 payments approved through one router, and 5,000 to 8,000 more through the next. Of 1,800 payments of a new gateway, 1,428 to 1,577 were then
refused as `overloaded`. A gateway that sent too much to count as [keeping its pace](roaming-flood-starves-a-steady-gateway.md) was not protected either.

**Cause.** Each router counted alone, and could not tell a flood that had just come from an honest newcomer.

**Fix.** While a shard's memory is nearly full, each router tells the replica that it uses its six heaviest senders. The replicas tell each other, and give routers the sum, by which a sender is judged.
Routers repeat their counts, so a failover or a restart loses none. A holder that has sent much in all gets nothing from the reserve, and nothing for keeping its pace. In the same case no payment is refused now.

A caller may also go from edge to edge. Its name is added up over all holders, but counts only half, since a flood could borrow that name. Shares that grow as a square root had been tried before, and got a busy caller refused.

**Test.** `a_flood_that_roams_among_routers_takes_nothing_from_a_holder_that_has_just_begun` and the four after it in `id_share/tests.rs`. `security/one_gateway_floods_through_every_router.py` has real processes.

**Cost.** Heartbeats between routers and replicas have a new field, and the members' links a new message. While a shard is over about 70% full, a router goes through its holders every 10 ms.
Gateways that share one certificate now share one holder's nine tenths, over however many routers.
