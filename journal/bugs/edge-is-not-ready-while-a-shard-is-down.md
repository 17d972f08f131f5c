# An edge that started while one shard was down was never ready

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of this round's guards.

**How it showed.** `/readyz` stayed at 503, although the edge served the other shard. Release 0.3 gave 200.

**Cause.** [An earlier fix](edge-is-ready-with-a-wrong-card-key.md) made readiness wait for a comparison of the card key, which needs the shards that have its
fingerprints.

**Fix.** Readiness waits for that for 5 s of a cluster that serves. The comparison goes on, and a key that was never compared still calls no card unknown.

**Tests.** `found/edge_is_not_ready_while_one_shard_is_down.py`.

**Cost.** An edge with a wrong key is ready in that state, until the shard returns.
