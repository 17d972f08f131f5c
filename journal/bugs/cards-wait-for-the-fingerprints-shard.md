# Cards on healthy shards wait for the shard of the key's fingerprint

Severity: stall. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of the clients, on real processes.

**How it showed.** One shard of four was down, and happened to store the card key's fingerprint. Java and Python refused every payment by card, also where the card and its account were on healthy shards. Neither Java nor `card block` could block one. A running edge paid them all, but an edge that started during the outage held each sparse ISO 8583 payment for 2 s.

**Cause.** Java's `Card::find` and Python's `CardSearch.find` read the fingerprints with every call, and fail if any read fails, though they have found the card. The edge's `Cards::confirm` goes on without the comparison, but only after awaiting it.

**Proposed fix, untried.** For a card that was found, pass over a fingerprint that is unavailable, and let the edge compare in the background. Remember a verdict that the key is wrong. A card that was not found still needs the key's proof. If the card's own read fails under any key, refuse, or a blocked card could pay.

**Tests.** `clients/one_dead_shard_stops_every_card_in_java_and_python.py` and `edge/edge_started_while_one_shard_is_down_delays_cards_by_two_seconds.py` are expected to fail.
