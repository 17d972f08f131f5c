# A flood that keeps a pace can hide part of its IDs in shared pages

Severity: security. Status: fixed on 2027-01-08, as the last section says.

**How it shows.** A flood sends IDs that are a few seconds ahead through one router, at a steady pace, and now and then one that is a minute ahead through another. An honest holder is then refused as `overloaded` in its place.
In the model of `id_share/tests.rs`, the worst of six paces displaced a holder that needed 40% of the memory for IDs at the default retry window, 30% at a window of 30 s, and 10% at one of 10 s. Holders that needed 35%, 25% and 5% lost nothing.
No answer is wrong, and retries get theirs. The developer of the router found it by reading. It was not tried on real processes.

**Cause.** All IDs from the future share pages, and a page stays until its newest ID may go. So the shard keeps the flood's IDs for a minute longer than their own times say. The first router sees just what a gateway with a fast clock would send.

**What was tried.** Counting every such ID for the longest life stopped this flood, but let any plain flood [displace a gateway with a fast clock](flood-displaces-a-gateway-with-a-fast-clock.md). That needs no skill, and so is worse.
A flood that comes at once, or that sends both kinds of ID through one router, is counted in full. A real fix would give the shard several streams of pages, by how far their IDs are ahead. That changes the checkpoints and the ledger's rules, and was not tried.

**Meanwhile.** Revoke the flood's certificate. Keep the default retry window, and give `id_memory` three times what the busiest holder needs.

**Test.** `nor_does_such_a_flood_that_keeps_a_pace`, which is expected to fail.

## The fix

The shard now has up to 16 streams of pages, by how far an ID is ahead (`ledger/src/idempotency/streams.rs`). The lives in one stream differ by 3% at the default window, so a flood can hide no more than that.

The table gives the largest share of the memory, in steps of 5%, that a steady holder can need and still miss nothing. It is the worst of 48 paced floods, with leads of 1 to 45 s and paces that would fill 50 to 120% of the memory,
in the model of `id_share/tests.rs` with the pages of the default `id_memory`.

| Retry window | A flood that hides nothing | 2 streams, as before | 8 streams | 16 streams |
| --- | --- | --- | --- | --- |
| 120 s | 40% | 30% | 35% | 40% |
| 30 s | 40% | 20% | 30% | 40% |
| 10 s | 40% | 5% | 25% | 35% |

We first guessed that eight streams would do, since they hide only an eighth. But the graded rule separates two senders of nearly equal size only weakly, so that eighth still cost 5 points.

**Cost.** Each stream keeps its last page for good once it has been used, so a sender can pin up to a sixteenth of the pages, and 30 MiB at most. A table of 64 pages therefore has only four early streams.
Letting those pages go was considered and left: a page's number would come again, and a loader takes the last page of each stream for the one that is filling. A timely ID takes one comparison, as before.

**Test.** `nor_does_such_a_flood_that_keeps_a_pace` now passes, and has 48 cases where it had one. `ids_that_are_a_little_ahead_are_not_kept_for_a_few_that_are_far_ahead` shows the same on the real ledger, which
with one early stream refused after 194 s. It was not staged on real processes.
