# A migrated cluster takes a wrong card key

Severity: wrong answer. Status: open. Date: 2027-01-09.

**Who found it.** [The decision](../decisions/card-key.md#what-is-left) named it. An independent review staged it on real processes.

**How it showed.** A card was linked and blocked in release 0.1. After `migrate`, `card link` with another key file linked it again, without its block. The right key then got `wrong_card_key`. That breaks CARD-5.

**Cause.** Release 0.1 kept no fingerprint, and a ledger without one takes any key. The danger ends with the first link under the right key, or when an edge with an issuer's role first finds a card.

**Fix.** None was tried. A ledger that has cards and no fingerprint should take only a key that has found one of them. With both keys' lines in one file, the older cards are found again.

**Tests.** `operator/migrated_cluster_takes_a_wrong_card_key.py` is expected to fail. It holds if the right key links a card first.
