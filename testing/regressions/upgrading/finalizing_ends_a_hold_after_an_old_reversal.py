"""Finalizing gives a plain `reverse` that release 0.3 decided a new meaning, so an open hold ends at its next event (UP-1, ISO-4).

Steps, under 0.3: A01 holds 1,000. A first shipment of 300 (P01) is taken back by a plain `reverse`, as 0.3 documents, and 1,000 are held again.
The cluster is upgraded and finalized. An increment of 100 is asked for, and a second partial shipment of 200 is advised.
Expected: the increment is approved, and 900 stay held. Nothing that ends a hold has been sent, and the old reversal's answer said 300.
Came: the increment is `already_reversed` while the hold is open, and the partial shipment releases all the rest.
"""

import struct

from _operating import Ledger, verdict
from lib import give_up, new_id
from stored import migrate, stored

EUROS, REQUEST, ADVICE = struct.pack("<BH", 1, 978), 0, 1


def event(purchase, step, flags, amount):
    return 64 + 56, purchase, 1, amount, EUROS + struct.pack("<BBqQ", step, flags, 0, 0)


def recipe(old):
    purchase = new_id()
    old.up(0).ask(64 + 16, new_id(), 1, 10_000, EUROS + bytes(8))
    old.ask(*event(purchase, 1, REQUEST, 1000))
    old.ask(*event(purchase, 101, ADVICE, 300))
    outcome, _, balance, _ = old.ask(4, purchase, 1)
    return purchase if (outcome, balance) == (1, 9000) else give_up("the reversal")


c, purchase = stored("0.3", recipe, Ledger, at_its_time=True)
migrate(c).up(0).whole().cli("upgrade", "--finalize", check=True)
increment = c.ask(*event(purchase, 2, REQUEST, 100))[0]
held = 10_000 - 200 - c.ask(*event(purchase, 102, ADVICE, 200))[2]
verdict((increment, held) == (1, 900), f"the increment has the outcome {increment}, and {held} are held")
