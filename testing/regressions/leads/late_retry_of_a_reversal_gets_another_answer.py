"""The reversal of a partial authorization lacks its `amount` if the ID has an event too. Its late retry has one, and so is not the first answer.

Steps: an authorization of 100 with `partial`, an advice of 150 under its ID, and a plain `reverse`. That is repeated once the ledger has forgotten it.
Expected (ARCH-5: "the same outcome, position, balance and amount"; wire.md: an `ok` "to the reversal of any kind but 1 has the payload `amount`"): both answers say 150.
Came: the first has no amount, which means that 0 was moved, although 150 were given back. The second says 150.
--control: there is no advice.
"""

from _common import *
from lib import give_up, key

c = Ledger(archive=True, **CALM, **FORGETFUL).books()
c.open_in_euros(1)
id = key()
c.ok("POST", "1/authorizations", {"amount": "100", "partial": True}, id)
if not CONTROL:
    c.ok("POST", f"1/purchases/{id}/events", {"step": "P01", "class": "advice", "amount": "150", "currency": 978})
paid = c.paid(1)
first = c.one("reverse", 1, id)
c.forget()
late = c.one("reverse", 1, id)
if first["outcome"] != "ok" or late["outcome"] in PASSING:
    give_up(f"the reversals got {first} and {late}")
verdict(
    first == late,
    f"the reversal gave back {paid - c.paid(1)}; its first answer has the amount {first.get('amount')}, and its late retry {late.get('amount')}",
)
