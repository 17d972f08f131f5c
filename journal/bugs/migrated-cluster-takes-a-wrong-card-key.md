# A migrated cluster takes a wrong card key

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** [The decision](../decisions/card-key.md#what-is-left) named it. An independent review staged it on real processes.

**How it showed.** A card was linked and blocked in release 0.1. After `migrate`, `card link` with another key file linked it again, without its block. The right key then got `wrong_card_key`. That breaks CARD-5.

**Cause.** Release 0.1 kept no fingerprint, and a ledger without one takes any key.

**Fix.** If the old cluster has cards, `migrate` and `restore` leave a mark, which is a blocked card with a fixed ID. A ledger with the mark and no fingerprint takes only a key that has found a card.
Until then no key links a card or calls one unknown. Linking a card again proves a key, in the command, the edge and both clients. So does an issuer's edge that finds one. An operator who has no card's number can unblock the mark.

The hard part was to tell whether there are cards, because 0.1 stored its notes about clearing files as cards too.

| Idea | What became of it |
| --- | --- |
| Any card's row counts. | Dropped on reading 0.1's code. Every cluster that had cleared a file would refuse its first key. |
| A row counts if its account exists. | Not enough. The notes of a file `monday.csv` whose second row is declined name the accounts 30323 and 2. |
| **The same, unless its ID follows from another note.** | Built. It needs all shards, so the shard with the mark is switched first, and a repeated `migrate` never needs a state that is gone. |
| Put the mark in the first fingerprint's place. | Not built. Clients of 0.3 would obey it, but they would refuse the right key for ever. |
| Have no edge start until the key is proven. | Not built. It would stop all payments with the right key, and a wrong one can do no harm meanwhile. |
| Have `card show` prove the key. | Not built. It connects as a gateway, which may not write a fingerprint. |

**Tests.** `operator/migrated_cluster_takes_a_wrong_card_key.py` and `operator/cards_of_0_1_take_only_a_proven_key.py` failed before. The first one's control linked a new card, which is now refused, so it links the old one again.
The tests of `migrate` look for the mark, also after a kill at each step.

**Cost.** `migrate` and the restore of a 0.1 backup replay each shard once more, or until they have seen a million cards, and keep 8 bytes for each account meanwhile. That was not timed. A ledger without a fingerprint
takes one more read to link a card or call one unknown. With only gateways' edges, an unknown card gets `91` in place of `14` until an operator proves the key.

**The second fix (2027-01-10).** A cluster that release 0.2 or 0.3 had migrated has no mark, so release 0.4 still took any key there. But those releases did store the time of the migration in each ledger.
A shard now says whether it has one, in its answer to the read of the mark. Without a mark or a fingerprint, only a shard that says "never migrated" takes any key, and an unfinalized shard says nothing.
We kept the search for cards, which the design would have deleted: it now leaves an unblocked mark where it finds none, so such a cluster needs no extra step. `card trust-key` does without a proof.
`operator/cluster_migrated_by_0_3_takes_a_wrong_card_key.py` and `operator/unfinalized_cluster_from_0_1_takes_a_wrong_card_key.py` failed before, and now also try Python.

**What remains.** Clients of 0.4 read only the mark. Clients of 0.3 do not read the mark. A key that was given up under 0.1 still finds its old links, and so passes for proven.
An edge starts with a wrong key while there is no fingerprint, though it serves no card. With both keys' lines in one file, the older cards are found again.
