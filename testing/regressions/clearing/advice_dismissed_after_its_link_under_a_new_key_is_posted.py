"""An advice that a person has dismissed is posted by its repeat through the same edge, by the same card (CLEAR-9: "resolved for every sender").

Steps, all with this release: a gateway looks a card up over HTTP and sends an advice of 700, which becomes the exception `unknown_card`. The card key is
changed, and the card is linked through the edge. An operator dismisses the exception, with exit code 0. The gateway looks the card up and repeats.
Expected: `resolved` or `id_conflict`, and nothing moves.
Came: `ok`, 700 are debited, and nothing is listed. (The known bug has the link *after* the dismissal, and then only lists the event again.)
Cause: the edge's link leaves no forwarding link (crates/admin/src/exceptions/unknown_cards.rs:8), so `resolve` takes the card for unknown and tells no
account (resolve.rs:64-71). The link, which would tell it, is over. `event_by_card` asks only the new ID (crates/edge/src/http/events.rs:148).
Release 0.3 posts it too, even without a change of key.
--account: the repeat names the account, as Python and Rust gateways do. --control: the key is not changed.
"""

import sys

from leads._common import CALM, CONTROL, Ledger, give_up, verdict
from lib import key

c, purchase, number = Ledger(archive=True, **CALM), key(), "4111111111111111"
c.cli("card", "new-key", c.dir + "/card.key", check=True)
c.prepend('card_key = "card.key"\n')
c.books().open_in_euros(1)
c.ok("POST", "/v1/cards", {"number": "5555555555554444", "account": "1"})
advice = {"step": "P01", "class": "advice", "amount": "700", "currency": 978}


def send(by_account=False):
    card = c.call("POST", "/v1/card-lookups", {"number": number})["card"]
    return c.call("POST", ("1" if by_account else f"/v1/cards/{card}") + f"/purchases/{purchase}/events", advice)["outcome"]


if send() != "unknown_card":
    give_up("the card is known")
[listed] = c.exceptions()
if not CONTROL:
    c.cli("card", "change-key", check=True)
c.ok("POST", "/v1/cards", {"number": number, "account": "1"})
for _ in range(2):
    if c.run("resolve", listed["key"], "--dismiss").returncode:
        verdict(True, "the dismissal was refused")
outcome = send("--account" in sys.argv)
verdict(c.paid(1) == 0, f"the dismissed advice got `{outcome}`, {c.paid(1)} are paid, and {len(c.exceptions())} exceptions are listed")
