"""After a change of the card key, an HTTP edge makes a new exception of a dismissed row on its very own card, and it can be posted (CLEAR-9).

Steps: a row of 700 is `unknown_card`, and is dismissed. The key is changed, and `card link` links the card. The row is repeated by that card.
Expected: `resolved`, nothing listed, and `clear` exits with 0.
Came: `id_conflict`, "dismissed on another card". `clear` exits with 1, and `resolve --new` debits the dismissed row, which `clear` still calls `resolved`.
Cause: `event_by_card` (crates/edge/src/http/events.rs:148) has only the new ID, and relied on the account's `resolved`, which 0de3dcbb took away.
Release 0.3 posts the repeat at once.
--control: the key stays. --late: an edge links the card, and only then is the row dismissed.
"""

import sys

from lib import give_up, key
from purchases._common import CONTROL, Books, verdict

CARD, purchase = 4111111111111111, key()
c = Books(crash_after=400)
c.open(1)
file = f"card,life_cycle,amount,currency,step,reference\n{CARD},{purchase},700,978,P01,74\n"
if c.clear(file)[1] != ["unknown_card"]:
    give_up("the first run")
IS_LATE = "--late" in sys.argv
if not IS_LATE and c.resolve(c.exceptions()[0]["key"], "--dismiss"):
    give_up("the dismissal")
if not CONTROL and c.cli("card", "change-key").returncode:
    give_up("the change of key")
if IS_LATE:
    c.ok("POST", "/v1/cards", {"number": str(CARD), "account": "1"}, key())
    if c.resolve(c.exceptions()[0]["key"], "--dismiss"):
        give_up("the dismissal")
elif c.card(CARD, "link", "--account", 1).returncode:
    give_up("the link")
card = c.call("POST", "/v1/card-lookups", {"number": str(CARD)})["card"]
row = {"step": "P01", "class": "row", "amount": "700", "currency": 978, "digest": "74"}
outcome = c.call("POST", f"/v1/cards/{card}/purchases/{purchase}/events", row)[
    "outcome"
]
listed, run = c.exceptions(), c.clear(file)
codes = [c.resolve(it["key"], "--new") for it in listed]
verdict(
    (outcome, listed, c.paid(1)) == ("resolved", [], 0),
    f"the repeat got `{outcome}`, {len(listed)} are listed, `clear` gives {run}, --new exits with {codes}, {c.paid(1)} are paid, `clear` gives {c.clear(file)}",
)
