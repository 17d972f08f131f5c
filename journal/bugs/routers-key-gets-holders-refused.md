# Whoever has a router's key can get the holders at other routers refused

Severity: security. Status: open.

**How it shows.** A router tells the replicas who has sent most, and the other routers judge by [the sum](roaming-flood-starves-a-new-gateway.md). A stolen key can name an honest holder there.
While a flood keeps the memory for IDs nearly full, that holder is then refused as `overloaded` in its place. The key can also fill the whole memory itself, as replicas take whatever a router has admitted. No answer is wrong, and retries get theirs.
A developer who reviewed the router's security found it by reading.

**Cause.** A gateway's TLS session ends at the router. The replicas have only that router's word for who sent a request.

**Why it cannot be fixed.** Take two runs. In the first, the holder floods through one honest router, and also sends a little through another. In the second it sends only that little, and a thief with the first router's key sends the same flood and the same counts.
The replicas and the other router get the same bytes in both. If they hold the holder back, they are wrong in the second run. If not, a flood begins afresh at each router, which needs only a gateway's key and is the worse bug.
Nor can the replicas limit what one router sends, since any router may be the only one that is left (P30). Only gateways that sign each request could tell the runs apart, and no existing gateway does.

**What to do.** Revoke the router's certificate. Its counts are forgotten within a retry window.

**Test.** `a_router_that_lies_takes_nothing_from_a_holder_at_another_router`, which is expected to fail.

## Looked at again on 2027-01-08

Two ideas were thought through, and neither was built.

- **Gateways sign each request.** This alone ends the false blame. But it changes both versions of the gateway protocol, and a replica would check a signature for each batch on the main job's path. The thief could still fill the memory, unless only signed requests were taken.
- **Replicas grade routers as routers grade holders,** so that the router that has sent most must leave the most free. That keeps a part of the memory from the thief. It does not end the false blame, and an honest router
  that carries a flood would then be held back as a whole, with its modest gateways.

A router's key can also credit any account, and falsify the answers of its own gateways. So it must be guarded as an issuer's is in any case, and SECURITY.md says so.
