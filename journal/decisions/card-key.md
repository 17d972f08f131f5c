# Keeping card numbers out of the ledger

**Question:** how does the ledger know a card without its number, and how is the key changed? **Answer:** it links a keyed hash to an account. A change adds a key to the file and moves no card, and the
ledger keeps a fingerprint of each key. **Date:** 2027-01-08 for the change of key; the hash is older. **Status:** it stands.

With a card's number as its account's, every disk, backup and feed held card numbers, and a lost card meant a new account. An edge that has a card key now sends only a keyed hash, which the ledger links to an account.
The price is a second round trip for each payment by card.

## Options

Only the chosen one was built.

| Option | |
| --- | --- |
| Make the account's number a keyed hash of the card's. | No lookup. But an account has one card for ever, and among 80 million hashes of 64 bits two collide with a chance of 1 in 6,000. |
| Keep the map in a file or a database beside the edges. | A second store to replicate and back up, which can disagree with the ledger after a restore. |
| **Keep the map in the ledger, and read it for each payment.** | Two requests, and the payment needs two shards. |
| The same, with a cache in the edge. | One request, but a blocked card would go on paying at each edge until its cache forgot it. |

The hash needs a key because a card number has about nine free digits. It has 128 bits, so that a number which was never issued leads to nobody's account.

The edge does not decline a blocked card itself. The retry of a payment that was approved just before the block would then be declined while its money stayed taken. So the edge only says that the card is
blocked, and the ledger, which knows a retry from a new request, declines.

## Measured

One caller sent 500 debits in turn over ISO 8583, to 2x2 in the tests' profile on a busy machine. The median was 2.2, 2.6 and 2.6 ms without a key, and 4.4, 4.7 and 5.5 ms with one, in alternating runs.
The highest rate with a key was not looked for. The ledger has to serve twice as many requests.

## How we know that no number is stored

A test pays, clears, blocks, checkpoints, backs up and archives, and then searches every file for the number as text, as packed digits and as an integer in both byte orders. An account whose number
looks like a card's must be *found* in each kind of file, which shows that the search can see into it. With the number planted in the card's ID, the test failed.

One leak was avoided that no search would find. A clearing file's digest reaches the ledger, and with the amounts known from the feed, the number in a short file could be found by trying them all. So the digest covers cards' IDs instead.

## The key is now required

An edge without a key wrote card numbers into the log, the feed, backups and the archive, and the shipped unit had no key. The cluster file now names the key, `init` writes it, and an edge refuses ISO 8583
without it unless the cluster is for tests. So every real message pays the second round trip. The edge's short path for a message without a card to look up, which spared it a task, served only tests and is deleted.
`clockwork bench-edge --listener iso8583 --rate 10000 --seconds 5 --cores 1`, which uses no key, then took 0.38 cores in the tests' profile, against 0.34 for the release build of `c86cc828`. That is one run of each
on a shared and busy machine, so it shows only that the cost is not large.

An advice that cannot be read now becomes an exception, which was a new way to leak. If a length before field 35 is wrong, the card's number lands in the fields that follow, and those reach the feed. So the exception
of a message whose fields do not add up keeps none of them. The test that searches every file sends two such messages. At first it passed even without that rule, because
field 37 takes only 12 of the 16 digits and the test searched for all 16. It now searches for 12, and fails without the rule.

## Changing the key

The documented way was to import every card again under a new key, and to block again those that were blocked. Whoever missed the second step approved stolen cards, and nothing noticed. An edge with a wrong key
declined every card as unknown, which looks like a fault of the cards.

| Option | Needs the numbers | After the change |
| --- | --- | --- |
| Do nothing, and document the step. | yes | One forgotten step approves blocked cards. |
| Import again, and copy each block from the old ID. | yes | A card has two rows, at twice the memory. An issuer's program still has the old ID, and a block that it sends after the copy is lost once the old key is dropped. |
| Import again, and make the new ID point to the old row. | yes | One block, but three round trips, twice the memory, and a new kind of row. |
| Hash the old ID with the new key. | no | It needs a scan of all cards, which no request offers, and the old key for ever. |
| Keep one hash key for ever, and encrypt it with the key that changes. | no | Nothing moves, but a leaked old key and one old backup also reveal every later card. |
| **Keep every key in the file, and link new cards under the newest.** | no | A card has one ID, one row and one block for life. Finding it takes a read for each key, all at once. |

Only the last was built, and the others were reasoned. Our first plan was the second, because it lets the old key be destroyed. That gains less than it seems to: the ledger cannot remove a row, so the old
hashes stay in every later backup, and whoever has the leaked key finds the same numbers in all six designs. What a change can protect is the cards that are linked after it, and the last option does that without a list of 80
million numbers. We also thought of keeping the old keys in the ledger, encrypted with the new one. A restore from before the change would then lose them, so they are in the file.

A wrong key is told from an unknown card by fingerprints. The ledger has one for each key, as the link of a card with a fixed ID. A link is written once and is in every backup, so this needed no new request or format.

- The rule is that **a file must have every key that the ledger knows before it may link a card or call one unknown.** A file that has only some still serves the cards that it finds, so edges need not change together.
- Fingerprints are written before the first link. A cluster from before them gets its first when an edge with an issuer's role first finds a card, since that proves the key.
- A known card costs no extra read once the edge has compared its key. An unknown one costs a second round trip.
- Two tools might link one number under two keys while the key changes. A block on either row then counts, at every edge that has both keys. See [the later fix](../bugs/card-is-linked-twice-across-a-change-of-key.md).

`pytest test_cards.py -k "key"` in `testing/end_to_end` changes the key under an open purchase, and tries another key on every command.

## What is left

No key can be retired, and a file has at most 16. Each adds a read and a shard that a payment needs. That cost was not measured. Retiring a key would need a request that removes a card.

A cluster from before the fingerprints [takes only a key that has found a card](../bugs/migrated-cluster-takes-a-wrong-card-key.md), if release 0.4 has migrated it. Otherwise it takes the first key that
links or finds one. If that is a wrong one, the right one is refused until both lines are in one file.
