# A blocked card pays where nothing shows which card or key is meant

Severity: wrong answer. Status: open. Date: 2027-01-10.

**Who found it.** Independent tests of the operator's tools and of the clients. These are the remains of [a change of key](card-is-linked-twice-across-a-change-of-key.md), [an accepted loss](accepted-loss-takes-a-card-keys-fingerprint.md) and [bare IDs](python-links-cards-without-comparing-the-key.md).

**How it shows, and what was considered.** Each case was reasoned through, and none of these remedies was built.

| Case | Remedy | Why not |
| --- | --- | --- |
| A bare ID from another key is linked. | Put a tag of the key into each ID, or drop `card link --card`. | All 16 bytes of every stored ID are hash, so an old ID cannot be told from a wrong one. The clients and the wire still take bare IDs. |
| A gateway pays by account, and leaves out `card_blocked`. | Have the account's shard read the card. | The request need not name a card. If it does, the card is a row of another shard, so each payment would need two. |
| A card was linked to two accounts across a change of key, and an edge has only the old key. | Have such an edge refuse every card. | Each change of key would then stop all payments until the file has reached every edge. An explicit block does reach that edge. |
| An accepted loss has taken the newest fingerprint, and no running process has that key. | Keep the fingerprints on every shard. | It is the one remedy that would close its case. A client cannot choose a row's shard, so it takes a new kind of request. |
| `card trust-key` was given a wrong key. | Remove the command. | It is the only way on for an operator who has no card's number to prove the key with. |

**Test.** `cards/id_from_another_key_links_a_blocked_card_again.py` shows the first case, and is expected to fail.
