# An edge that started while one shard was down was never ready

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of this round's guards.

**How it showed.** `/readyz` stayed at 503, although the edge served the other shard. Release 0.3 gave 200.

**Cause.** [An earlier fix](edge-is-ready-with-a-wrong-card-key.md) made readiness wait for a comparison of the card key, which needs the shards that have its
fingerprints.

**Fix.** Readiness waits for that for 5 s of a cluster that serves. The comparison goes on, and a key that was never compared still calls no card unknown.

That left an edge with a wrong key ready until the shard returned, so a load balancer went on sending it cards that other edges could serve. Now the cards decide while the ledger cannot: an edge that has missed 16 different cards
and found none is not ready, until its file changes, it finds a card, or the comparison succeeds. It gets another chance every 10 s. Our first version had none, so 16 unknown cards could have kept every edge unready. A copy of the fingerprint in every shard would be exact, but no client knows which IDs a shard has.

**Tests.** `test_an_edge_that_cannot_compare_its_key_is_ready_only_until_it_misses_every_card`, and `edge/edge_is_not_ready_while_one_shard_is_down.py`.

**Cost.** In that state an edge with a wrong key answers about 16 cards in every 10 s as `unavailable`. One with the right key makes way needlessly for 10 s if its first 16 cards are all unknown.
