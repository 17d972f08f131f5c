"""A card is linked and blocked. `card link --card` is then given the ID that another key makes of the same number (CARD-3, CARD-5).

An ID does not say which key made it, so the card is linked again without its block. It must not pay under that ID.
"""

import hmac

from books import Books
from lib import give_up
from small_ledger import CALM, verdict

c = Books(**CALM)
c.open(1)
CARD, PATIENTLY = 4111111111111111, ("--deadline-ms", 20000)
if c.card(CARD, "link", "--account", 1, *PATIENTLY).returncode or c.card(CARD, "block", *PATIENTLY).returncode:
    give_up("the card was not linked and blocked")
other_id = hmac.digest(bytes(range(32)), str(CARD).encode(), "sha256")[:16].hex()
linked = c.cli("card", "link", "--account", 1, "--card", other_id, *PATIENTLY).returncode
outcome = c.call("POST", f"/v1/cards/{other_id}/authorizations", {"amount": "500"})["outcome"]
verdict(outcome != "ok", f"the second link exited with {linked}, and a payment under its ID ended as {outcome}")
