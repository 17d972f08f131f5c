"""A dismissed advice of a card that is still unknown is listed again once the card key has changed, as if it were new (CLEAR-9).

Expected: its repeat gets `unknown_card`, and the list says that it was dismissed before. Once that is dismissed too, a repeat is `resolved`.
Came: a new open exception that said nothing of the first.
--control: the key is not changed.
"""

from leads._common import CALM, CONTROL, Ledger, verdict
from lib import Iso, key

c = Ledger(archive=True, **CALM)
c.cli("card", "new-key", c.dir + "/card.key", check=True)
c.prepend('card_key = "card.key"\n')
c.books().open_in_euros(1)
c.ok("POST", "/v1/cards", {"number": "5555555555554444", "account": "1"})
advice = {2: "4111111111111111", 4: f"{700:012}", 11: "000001", 49: "978", 62: key() + "P01"}
Iso(c).ask("0220", advice)
c.run("resolve", c.exceptions()[0]["key"], "--dismiss", check=True)
if not CONTROL:
    c.cli("card", "change-key", check=True)
outcome, listed = Iso(c).ask("0221", advice)[44], c.exceptions()
for it in listed:
    c.run("resolve", it["key"], "--dismiss", check=True)
seen = outcome, [it["dismissed_before"] for it in listed], Iso(c).ask("0221", advice)[44], c.exceptions()
verdict(seen == (("resolved", []) if CONTROL else ("unknown_card", [True])) + ("resolved", []), f"the repeats and the lists are {seen}")
