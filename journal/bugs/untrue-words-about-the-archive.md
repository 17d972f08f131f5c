# `status` said that no archiver ran while two did, and two alerts overlooked the archive

Severity: operating. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the operator's manual.

**How it showed.** `status` told the operator to start an archiver when only the shard was down. No alert counted `archive_damaged` at an edge, or saw an
archiver's certificate near its end, although payments stop some time after that.

**Cause.** An archiver that reaches no shard falls silent on purpose, so that it loses its shards, and `status` took silence for an end. The alerts' lists had
not grown with the product.

**Fix.** `status` names both causes of a silence, as the archive cannot tell them apart. Archivers export their certificate's expiry, and both alerts have the
missing cases.

**Tests.** `it_has_a_card_key_an_archiver_and_an_edge_that_status_watches`, `testing/end_to_end/test_deployment.py`, and two cases in `deploy/alerts.test.yml`.

**Cost.** None.
