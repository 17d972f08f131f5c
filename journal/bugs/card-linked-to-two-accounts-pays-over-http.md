# A card that two keys link to different accounts paid over HTTP

Severity: wrong answer. Status: fixed. Date: 2027-01-10.

**Found by** an independent test of the clients on real processes.

**How it showed.** Two links of one card [crossed a change of key](card-is-linked-twice-across-a-change-of-key.md). ISO 8583 declined the card. But `card show` and `/v1/card-lookups` called it unblocked, and a payment by the ID from that lookup debited the older account.

**Cause.** That block existed only in the result of a search by number. The lookup kept the ID alone, and each later call read that one link.

**Fix.** An edge that finds such links blocks each of them in the ledger. So the block also reaches stored IDs and edges with an older key. Blocking takes an issuer's role. A lookup therefore reads the link again, and gives 409 in place of an ID that would pay. `card show` reports what all the number's links say together.

**Rejected.** Saying `blocked: true` in the lookup and nothing more leaves the ID that it gives able to pay. Letting gateways block cards would widen their role.

**Test.** `testing/regressions/cards/card_linked_to_two_accounts_pays_over_http.py`, which also pays with both stored IDs.

**Cost.** The lookup of a blocked card takes one more read. Other cards take none.

**What remains.** A stored ID pays until an issuer's edge has been given the number, and again between an unblock and the next such search. The ledger cannot tell that two IDs are of one card, and [must not be able to](card-is-linked-twice-across-a-change-of-key.md). `cards/card_linked_to_two_accounts_pays_by_a_stored_id.py` shows it, and is expected to fail.
