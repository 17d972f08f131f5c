# A flood that keeps a pace can hide part of its IDs in shared pages

Severity: security. Status: open.

**How it shows.** A flood sends IDs that are a few seconds ahead through one router, at a steady pace, and now and then one that is a minute ahead through another. An honest holder is then refused as `overloaded` in its place.
In the model of `id_share/tests.rs`, the worst of six paces displaced a holder that needed 40% of the memory for IDs at the default retry window, 30% at a window of 30 s, and 10% at one of 10 s. Holders that needed 35%, 25% and 5% lost nothing.
No answer is wrong, and retries get theirs. The developer of the router found it by reading. It was not tried on real processes.

**Cause.** All IDs from the future share pages, and a page stays until its newest ID may go. So the shard keeps the flood's IDs for a minute longer than their own times say. The first router sees just what a gateway with a fast clock would send.

**What was tried.** Counting every such ID for the longest life stopped this flood, but let any plain flood [displace a gateway with a fast clock](flood-displaces-a-gateway-with-a-fast-clock.md). That needs no skill, and so is worse.
A flood that comes at once, or that sends both kinds of ID through one router, is counted in full. A real fix would give the shard several streams of pages, by how far their IDs are ahead. That changes the checkpoints and the ledger's rules, and was not tried.

**Meanwhile.** Revoke the flood's certificate. Keep the default retry window, and give `id_memory` three times what the busiest holder needs.

**Test.** `nor_does_such_a_flood_that_keeps_a_pace`, which is expected to fail.
