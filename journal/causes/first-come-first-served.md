# All senders shared one limit, first come, first served

**Cause.** Each queue was bounded, but for all senders together, or for each connection of a sender who could open many. Requests were counted alike although some cost a hundred times as much. One certificate could then take all of a resource.

**What holds now.** Memory, connections and work are counted by cost and shared by holder, with a reserve for modest ones. [SECURITY.md](../../SECURITY.md) has the shares.

## The bugs

- [A few hundred chunked calls had an edge hang up on ISO 8583](../bugs/chunked-calls-use-up-an-edges-memory.md)
- [A flood at an edge got some of the other callers' requests refused](../bugs/flood-at-an-edge-gets-others-refused.md)
- [A flood displaced a steady gateway whose clock was a little fast](../bugs/flood-displaces-a-gateway-with-a-fast-clock.md)
- [A flood of large IDs got a busy gateway refused](../bugs/large-ids-displace-a-busy-gateway.md)
- [A flood that had just begun displaced a very busy gateway](../bugs/new-flood-displaces-a-very-busy-gateway.md)
- [A flood that keeps a pace can hide part of its IDs in shared pages](../bugs/paced-flood-hides-in-shared-pages.md)
- [A flood that went from router to router starved a gateway that was new or large](../bugs/roaming-flood-starves-a-new-gateway.md)
- [A flood that went from router to router starved a steady gateway](../bugs/roaming-flood-starves-a-steady-gateway.md)
- [A gateway's key could run the guards of etcd out of memory](../bugs/gateway-exhausts-the-guard.md)
- [A made-up chain closed a port, and kept a revoked key paying](../bugs/long-chains.md)
- [A router's key could fill a replica's memory, and raise its budgets](../bugs/routers-key-exhausts-a-node.md)
- [After a split, a flooder displaced modest senders from the child's memory for IDs](../bugs/split-forgets-who-filled-the-memory-for-ids.md)
- [An idle shard refused a small burst of events for long purchases](../bugs/burst-on-long-purchases-is-refused.md)
- [IDs that all had one time slowed a shard in proportion to its memory](../bugs/crowded-ids-slow-a-shard.md)
- [Idle strangers closed the port of a member of etcd](../bugs/strangers-use-up-the-guards-descriptors.md)
- [One gateway could use up the memory for holds, for weeks after its revocation](../bugs/one-gateway-fills-the-memory-for-holds.md)
- [One gateway could use up the memory for request IDs](../bugs/one-gateway-fills-the-memory-for-ids.md)
- [One gateway stalled a shard with cheap requests under a long purchase's ID](../bugs/cheap-requests-read-long-records.md)
- [One hold with 500 captures stopped `exceptions`, `resolve` and `clear` for everybody](../bugs/one-hold-stops-every-exception.md)
- [One holder's unread batches stopped an edge for everybody, or ended it](../bugs/unread-batches-fill-an-edge.md)
- [One key could have the others refused, or slowed to a crawl](../bugs/one-key-shuts-others-out.md)
- [One key could run a node out of memory](../bugs/one-key-exhausts-a-node.md)
- [One key took all the connections that gateways may have](../bugs/padded-chain-takes-every-connection.md)
