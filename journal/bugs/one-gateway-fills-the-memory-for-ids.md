# One gateway can use up the memory for request IDs

Severity: security. Status: open.

**How it shows.** With an `id_memory` of 8 MiB, one key had 216,089 payments approved. All 100 payments of another gateway were then refused as `overloaded`. That lasts until
those IDs are a retry window old. No answer is wrong.

**Cause.** The idempotency table is shared first come, first served. A plain authorization does not carry its sender, so the ledger cannot count by holder.

**Why it is open.** No fix was built. A router knows the holder, but neither how full the table is nor what the holder sends through other routers. Holding a flood back once the table is full
frees nothing. A fix needs the sender in every authorization, and a reserve in the table.

**Test.** `security/one_gateway_fills_the_memory_for_ids.py`, which is expected to fail.
