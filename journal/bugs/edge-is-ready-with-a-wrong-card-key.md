# An edge was ready with a wrong card key, and stayed unready with the right one

Severity: operating. Status: fixed. Date: 2027-01-09.

**Found by** an independent test of purchases.

**How it showed.** An edge that started during an outage with another cluster's key had `/readyz` 200 until its first card. It then stayed at 503 after the right file had been copied.

**Cause.** Only a card made the edge compare its key or read the file again, and a load balancer sends no card to an edge that is not ready. A key that had never been compared counted as right.

**Fix.** A task compares the key, and reads the file again once a second, until the key is right. An edge is not ready before the first comparison. A file that is no better than the key in use is not taken up.

**Test.** `test_an_edge_that_starts_in_an_outage_is_ready_only_once_its_file_has_the_right_key`, and `testing/regressions/purchases/edge_is_ready_with_a_wrong_card_key.py`.

**Cost.** An edge that starts while a shard with a fingerprint is down is [ready 5 s later](edge-is-not-ready-while-a-shard-is-down.md). It answers whoever calls it before.
