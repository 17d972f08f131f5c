# An edge without a card key took silence to mean that the ledger had none

Severity: security. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of this round's guards, by reading.

**How it showed.** A test cluster got its first key while an edge without one was running. With the fingerprint's shard down, that edge wrote card numbers to
the other shard's log.

**Cause.** After 250 ms the ledger's earlier answer stood in, so that one failed shard would not stop all cards.

**Fix.** Only a present answer counts. Without one the card is refused as `unavailable`.

**Tests.** `cards/keyless_edge_takes_silence_for_no_key.py`.

**Cost.** In a test cluster without a key, all ISO 8583 cards depend on one shard. An edge with a key is not affected, and every other cluster's has one.
We looked again for a way round that. While that shard is down, a ledger without a key looks to the edge and to every other shard just like one that got its first key a moment before. Telling them apart would take a new request that marks every shard.
