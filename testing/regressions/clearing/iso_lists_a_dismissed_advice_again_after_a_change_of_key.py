"""A dismissed advice of a card that is still unknown is listed again once the card key has changed (CLEAR-9: the dismissal "stays with the card").

Expected: its repeat gets 94 `resolved`, as it does before the change, and as the same case does in `clear`.
Came: 14 `unknown_card`, and a new open exception. No money moves by itself.
Cause: the ISO 8583 edge records it under the newest ID alone, and asks the card's other IDs only if it is linked
(crates/edge/src/iso8583/connection.rs:122). The known bug is in the HTTP path, for a linked card. Release 0.3 never answers `resolved`.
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
verdict((outcome, listed) == ("resolved", []), f"the repeat is `{outcome}`, and {len(listed)} exceptions are open")
