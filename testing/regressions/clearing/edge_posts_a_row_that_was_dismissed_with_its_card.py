"""An HTTP edge posts a row that was dismissed while its card was unknown, if the key has changed (CLEAR-9).

Steps: a row of 700 is the exception `unknown_card`, and is dismissed. The card key is changed, and `card link` links the card.
The same row is sent to `/v1/cards/{card}/purchases/{purchase}/events`, and its file is run again.
Expected: nothing moves. It is listed once more, as dismissed before, and is `resolved` for both senders once that is dismissed too.
Came: `ok`, and 700 are debited. A later release listed it, but did not say that it had been dismissed.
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
repeat = lambda: (c.call("POST", f"/v1/cards/{card}/purchases/{purchase}/events", row)["outcome"], c.clear(file))
first, listed = repeat(), c.exceptions()
for it in listed:
    c.resolve(it["key"], "--dismiss")
seen = first, [it["dismissed_before"] for it in listed], repeat(), c.exceptions(), c.paid(1)
verdict(seen == (("id_conflict", (1, ["id_conflict"])), [True], ("resolved", (0, ["resolved"])), [], 0), f"the repeats, the lists and the payment are {seen}")
