# Nothing showed that a card key was the right one

**Cause.** Under a wrong or outdated key every card looks unknown, and can be linked again without its block. Each program that had the key needed the same check, and some lacked it.

**What holds now.** The ledger has [a fingerprint of each key](../../docs/gateways/cards.md#changing-the-key), and a file that lacks one may neither link a card nor call one unknown.

## The bugs

- [A card that was linked on both sides of a change of key passed its block](../bugs/card-is-linked-twice-across-a-change-of-key.md)
- [A migrated cluster takes a wrong card key](../bugs/migrated-cluster-takes-a-wrong-card-key.md)
- [After a restore on one machine, card numbers went into the log and the feed](../bugs/restored-cluster-writes-card-numbers.md)
- [After an accepted loss, an outdated card key passed for the current one](../bugs/accepted-loss-takes-a-card-keys-fingerprint.md)
- [An edge passed over a newer key file that was not the newest](../bugs/edge-passes-over-a-newer-key-file.md)
- [An edge passed over its corrected key file](../bugs/edge-passes-over-its-corrected-key-file.md)
- [An edge was ready with a wrong card key, and stayed unready with the right one](../bugs/edge-is-ready-with-a-wrong-card-key.md)
- [An unknown card's exception never closed after a change of the card key](../bugs/unknown-card-exception-outlives-a-change-of-key.md)
- [Python linked and read cards without comparing its key with the ledger](../bugs/python-links-cards-without-comparing-the-key.md)
- [Python's `block_card` called a linked card unknown under an outdated key](../bugs/python-calls-a-card-unknown-when-blocking.md)
