# A flood of large IDs got a busy gateway refused

Severity: security. Status: fixed.

**How it showed.** With an `id_memory` of 8 MiB, a gateway made 70,000 payments. Another then filled the rest with 64,000 increases of holds, whose answers take almost twice as much. All of the first one's
next 1,000 payments were refused as `overloaded`. After a flood of plain payments, none was. In the model, such a flood with IDs from the future displaced a gateway that needed a fifth of the memory.

**Cause.** Shares counted requests. So the flood had most of the memory, and still seemed to have sent less.

**Fix.** A router counts each request by the bytes that its kind and amount take, and by how much longer an ID from the future is kept. It cannot see the account, whose balance and daily cap may add a dozen bytes.

**Test.** `nor_does_a_flood_of_large_ids_or_of_ids_from_the_future` in `id_share/tests.rs`. `security/one_gateway_floods_with_large_ids.py` has real processes.

**Cost.** A sender of holds or postings, or one with a fast clock, is held back a little sooner. Alone, it still gets nine tenths. [A very busy gateway](new-flood-displaces-a-very-busy-gateway.md) needed a fix of its own.
