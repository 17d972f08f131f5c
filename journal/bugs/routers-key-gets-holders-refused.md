# Whoever has a router's key can get the holders at other routers refused

Severity: security. Status: open.

**How it shows.** A router tells the replicas who has sent most, and the other routers judge by [the sum](roaming-flood-starves-a-new-gateway.md). A stolen key can name an honest holder there.
While a flood keeps the memory for IDs nearly full, that holder is then refused as `overloaded` in its place. The key can also fill the whole memory itself, as replicas take whatever a router has admitted. No answer is wrong, and retries get theirs.
A developer who reviewed the router's security found it by reading.

**Cause.** A gateway's TLS session ends at the router. The replicas have only that router's word for who sent a request.

**Why we thought that it cannot be fixed.** [This argument fails](#the-proof-was-checked-on-2027-01-10). Take two runs. In the first, the holder floods through one honest router, and also sends a little through another. In the second it sends only that little, and a thief with the first router's key sends the same flood and the same counts.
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

## The proof was checked on 2027-01-10

A reader who had not written it checked it against `id_share`, `TopSenders` and `node/senders.rs`. **It fails. The bug is open because its fix is not built, and not because none can exist.**

The two runs do look alike, since nothing that a gateway sends proves its name to a replica. But the conclusion does not follow, for two reasons.

- **Holding back is a matter of degree.** A holder is refused once the free memory falls below a level that depends on its count. If others' word counts for less than a router's own, the flood in either run is stopped first, and the holder's few requests pass in both. A flood that moves on gains only the memory between the two levels.
  The code already treats an edge's unproven word for its callers so (`PART_BY_NAME`). Today a router's claim counts in full, and may even exceed the whole memory, as it does in the test.
- **The last router does not need all of the memory.** An honest one already stops a lone holder at about nine tenths. So the replicas could stop a router a little later than it would stop its own flood. By reasoning, that also answers the objection above, that its modest gateways would be held back.

We tried both in the model of `id_share/tests.rs`, and kept neither. A claim was capped at the size of the memory, and its level was weighted. The thief sends without limit from second 200, and blames a steady holder. The replicas' limit, where there is one, is the level of an honest flood, or 80% of its graded part.

| Weight of others' word | The 23 tests that pass today | The expected failure | Served of a holder that needs 2%, with no limit at the replicas | With the limit | With 80% of it |
| --- | --- | --- | --- | --- | --- |
| 50% | Two about roaming floods fail. | Passes | 20% | 100% | 100% |
| 75% | One fails. | Passes | 20% | 100% | 100% |
| 90% | All pass. | Passes | 20% | 88% | 26% |

The 20% are those from before the flood. With the limit and 50%, a holder that needs a quarter of the memory lost nothing either. One that began during the flood and needed a tenth got 72%, against 95% beside an honest flood.
So the weight is a real trade-off, and what remains of the proof is that a blamed holder cannot be served quite as well as one that is not blamed.

**The fix that follows** has two parts. The first is the cap and the weight, which are three lines. Alone they would turn the test green and mend little, as its flood goes through an honest router, while a thief would simply fill the memory.
The second is that the replicas count each router's IDs over the retry window, add those counts up, cap its claims by them, and take its requests for retries only once it is beyond its level. We estimate 400 to 600 lines with tests, a new message between the members, and a check for each batch on the main job's path.
It needs a new version, a weight that passes every test, and a test in which the thief does not limit itself. No signatures are needed.
