"""`card block` by number blocks one link of a card that two keys link to the same account, and the other ID pays on (CARD-3).

Steps: a link is under way during a change of key, and is made again under the new key, to the same account. The card is later blocked by its
number, and an issuer's edge looks that number up. A gateway then pays with each ID that a link has given.
Expected: the command says `ok` and the lookup says `blocked`, so both payments are `card_blocked`.
Came: the newer ID pays.
--control: the first link never arrives.
"""

import json

from _cards import with_cards
from lib import give_up
from small_ledger import CONTROL, verdict

NUMBER = "4111111111111111"

c = with_cards()
c.open_in_euros(1)
earlier_id = c.call("POST", "/v1/card-lookups", {"number": NUMBER})["card"]
c.cli("card", "change-key", check=True)
ids = [json.loads(c.cli("card", "link", "--account", 1, "--json", input=NUMBER, check=True).stdout)["card"]]
if not CONTROL:
    c.cli("card", "link", "--account", 1, "--card", earlier_id, check=True)
    ids.append(earlier_id)
c.kill("edge0")
c.start("edge0")
c.cli("card", "block", input=NUMBER, check=True)
if not c.ok("POST", "/v1/card-lookups", {"number": NUMBER})["blocked"]:
    give_up("the lookup does not take the card for blocked")
outcomes = [c.call("POST", f"/v1/cards/{card}/authorizations", {"amount": "300"})["outcome"] for card in ids]
c.cli("card", "unblock", input=NUMBER, check=True)
later = [c.call("POST", f"/v1/cards/{card}/authorizations", {"amount": "300"})["outcome"] for card in ids]
verdict((set(outcomes), set(later)) == ({"card_blocked"}, {"ok"}), f"the payments by the card's IDs are {outcomes} after the block, and {later} after its end")
