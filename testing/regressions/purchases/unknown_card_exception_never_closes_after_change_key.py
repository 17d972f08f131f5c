"""After `card change-key`, linking a missing card no longer mends its exceptions (CLEAR-8, CLEAR-7, CARD-4).

  1. A card is not linked. A row of 700 and an 0220 of 300 for it become `unknown_card` exceptions.
  2. `card change-key`.
  3. The card is linked, and the file is run again, which posts the row. The advice is given to `resolve` under its own ID and step.

Expected: 1,000 are paid, and no exception is open.
Came: the row's exception stays open and is summed as money that has not moved, although it is posted. The advice cannot be applied at all:
`resolve` says "its card leads to no account; link that", and the card is linked.
--control: the key is not changed.
"""

from _common import *
from lib import Iso, give_up, key

c, number, purchase = Books(), 4111111111111111, key()
c.open(1)
text = f"card,amount,currency,life_cycle,step,reference\n{number},700,978,{key()},P01,7401\n"
advice = Iso(c).ask("0220", {2: str(number), 3: "000000", 4: f"{300:012d}", 11: "000001", 49: "978", 62: purchase + "P01"})
if c.clear(text)[1] != ["unknown_card"] or advice[39] != "14":
    give_up("they are no exceptions")
if not CONTROL:
    c.cli("card", "change-key", check=True)
if c.card(number, "link", "--account", 1).returncode or c.clear(text)[0]:
    give_up("the row was not posted")
code = c.resolve(next(it["key"] for it in c.exceptions() if it["class"] == "advice"), "--purchase", purchase, "--step", "P01")
paid, left = c.paid(1), [(it["class"], it["amount"], it["reason"]) for it in c.exceptions()]
verdict((paid, left) == (1000, []), f"{paid} of 1000 are paid, resolve exited {code}, and these are open: {left}")
