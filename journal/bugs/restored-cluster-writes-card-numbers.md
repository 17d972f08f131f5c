# After a restore on one machine, card numbers went into the log and the feed

Severity: security. Status: fixed. Date: 2027-01-09.

**Found by** an independent test of the operator's tools.

**How it showed.** After `restore --dir` and `dev`, the edge declined every linked card, and stored its number as an account's.

**Cause.** Those commands make a test cluster with no card key, in which an edge takes a card's number for its account's. That choice went by the cluster file alone, although the ledger knows whether it has a key.

**Fix.** An edge without a key asks the ledger for a fingerprint before each card. If there is one, it refuses all cards as `wrong_card_key`, and is not ready. If the ledger does not answer, [the card is refused](keyless-edge-takes-silence-for-no-key.md).
`restore` and `dev` say where to put the old key, and `dev` takes it up.

**Rejected.** A new key for the restored cluster would be as wrong as none. Ending the edge would also end its HTTP service, which needs no key.

**Test.** `test_an_edge_without_a_key_takes_no_card_once_the_ledger_has_one`, and `testing/regressions/operator/restored_cluster_writes_card_numbers_in_clear.py`.

**Cost.** In a test cluster without a key, each ISO 8583 message takes one more read, as it does with a key. We did not measure that.
