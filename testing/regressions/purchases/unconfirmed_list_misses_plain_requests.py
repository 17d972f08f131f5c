"""`exceptions --unconfirmed` lists a sale that has been given back, and a refund that never was (CLEAR-11).

gateways.md: `authorize` and `reverse` count as the request and the reversal of P01.
  account 1: an event sells for 700, and `POST /reversals` gives that back.
  account 2: `POST /authorizations` takes 300, and an event reverses P01.

Expected: nothing is posted, so nothing is listed.
Came: a purchase of 700 and a refund of 300 are listed and summed as postings without a row.
--control: both halves are events.
"""

import json

from _common import *
from lib import give_up, key

c = Books()
c.open(1)
c.open(2)
one, two = key(), key()
event = lambda account, purchase, kind, amount: c.ok(
    "POST", f"{account}/purchases/{purchase}/events", {"step": "P01", "class": kind, "amount": str(amount), "currency": 978}
)
event(1, one, "request", 700)
event(1, one, "reversal", 0) if CONTROL else c.ok("POST", "1/reversals", {"id": one})
event(2, two, "request", 300) if CONTROL else c.ok("POST", "2/authorizations", {"amount": "300"}, two)
event(2, two, "reversal", 0)
if [c.paid(1), c.paid(2)] != [0, 0]:
    give_up("the reversals")
listed = json.loads(c.cli("exceptions", "--unconfirmed", 0, "--json", check=True).stdout)["unconfirmed"]
verdict(not listed, f"nothing is posted, and the list has {[('refund' if it['refund'] else 'purchase', it['amount']) for it in listed]}")
