"""A card that two keys link to different accounts pays by a stored ID, while no edge has been given its number (CARD-3, cards.md).

Steps: a card's ID is stored, the key is changed, and the card is linked to account 2. The link of the stored ID to account 1 then arrives.
Expected: the card counts as blocked.
Came: it pays. Nothing in the ledger says that two IDs are of one card.
--control: the number is looked up before the payment.
"""

from _cards import with_cards
from small_ledger import CONTROL, verdict

NUMBER = "4111111111111111"

c = with_cards()
for account in (1, 2):
    c.open_in_euros(account)
stored = c.call("POST", "/v1/card-lookups", {"number": NUMBER})["card"]
c.cli("card", "change-key", check=True)
c.cli("card", "link", "--account", 2, input=NUMBER, check=True)
c.cli("card", "link", "--account", 1, "--card", stored, check=True)
if CONTROL:
    c.kill("edge0")
    c.start("edge0")
    c.ok("POST", "/v1/card-lookups", {"number": NUMBER})
outcome = c.call("POST", f"/v1/cards/{stored}/authorizations", {"amount": "300"})["outcome"]
verdict(outcome == "card_blocked", f"the payment by the stored ID is {outcome}")
