"""A card that two keys link to different accounts is not blocked over HTTP, even at an edge with the current key (CARD-3, cards.md).

Steps: a card's ID is looked up, the key is changed, and the card is linked to account 2. The link of its earlier ID to account 1 then arrives, as one
that was under way during the change would. The card pays by ISO 8583, and over HTTP with the ID that a fresh lookup gives and with both stored ones.
Expected: "A card that two keys link to different accounts counts as blocked for good."
Came: ISO 8583 says `62`. But `/v1/card-lookups` and `card show` say that it is not blocked, and the payment over HTTP debits account 1.
--control: the late link does not come, and the card is blocked by command.
"""

import json

from _cards import with_cards
from lib import Iso, give_up, key
from small_ledger import CONTROL, verdict

NUMBER = "4111111111111111"

c = with_cards()
for account in (1, 2):
    c.open_in_euros(account)
earlier_id = c.call("POST", "/v1/card-lookups", {"number": NUMBER})["card"]
c.cli("card", "change-key", check=True)
later_id = json.loads(c.cli("card", "link", "--account", 2, "--json", input=NUMBER, check=True).stdout)["card"]
if CONTROL:
    c.cli("card", "block", input=NUMBER, check=True)
else:
    c.cli("card", "link", "--account", 1, "--card", earlier_id, check=True)
shown = json.loads(c.cli("card", "show", "--json", input=NUMBER).stdout)["blocked"]
c.kill("edge0")
c.start("edge0")
code = Iso(c).ask("0200", {2: NUMBER, 3: "000000", 4: f"{300:012}", 11: "000001", 49: "978", 62: key() + "P01"})[39]
if code != "62":
    give_up(f"ISO 8583 does not take the card for blocked, and says {code}")
found = c.ok("POST", "/v1/card-lookups", {"number": NUMBER})
ids = [found["card"]] + ([] if CONTROL else [earlier_id, later_id])
outcomes = {c.call("POST", f"/v1/cards/{card}/authorizations", {"amount": "300"})["outcome"] for card in ids}
verdict(
    shown and found["blocked"] and outcomes == {"card_blocked"},
    f"ISO 8583 says 62; `card show` says blocked={shown}, the lookup blocked={found['blocked']}, and the payments over HTTP are {outcomes}; "
    f"the accounts have paid {[c.paid(1), c.paid(2)]}",
)
