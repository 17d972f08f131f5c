# One gateway could use up the memory for request IDs

Severity: security. Status: fixed.

**How it showed.** With an `id_memory` of 8 MiB, one key had 216,089 payments approved. All 100 payments of another gateway were then refused as `overloaded`, until those IDs were a retry window old.

**Cause.** The idempotency table was shared first come, first served. The ledger does not know a payment's sender, and routers did not know how full the table was.

**Fix.** Replicas tell routers how much space they have for IDs. A router counts each holder's requests, across its connections and after them, and the more it has sent, the more it must leave free
(`router/src/id_share`). Beyond that its requests are marked as for a retry only, and the ledger refuses those that it has not decided before. The mark is in the log, so replicas agree.
An edge names its caller in each request, and the router divides the edge's share in the same way.

Naming the sender in every payment would let the ledger count exactly, but would take every payment off the short way. A reserve for light holders alone would not protect a busy honest one.

**Test.** `a_gateway_that_floods_the_memory_for_ids_gets_most_of_it_and_its_retries_while_others_still_pay`, those in `id_share/tests.rs`, `security/one_gateway_fills_the_memory_for_ids.py`
and `security/one_caller_fills_an_edges_memory_for_ids.py`.

**Cost.** A lone holder gets about nine tenths of `id_memory`, which `init` already allowed for. A lone caller of an edge gets about 86%, and its requests are longer by its name on their way to the router. A router counts every request, and adds up a holder's counts for each one while a shard is nearly full.

**What remains.** Shares were by router, which [was mended later](roaming-flood-starves-a-new-gateway.md). A holder that wants more than it had must wait until the flood's IDs are old.
