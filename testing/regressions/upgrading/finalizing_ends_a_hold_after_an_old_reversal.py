"""Finalizing gives a plain `reverse` that release 0.3 decided a new meaning, so an open hold ends at its next event (UP-1, ISO-4).

Steps, under 0.3: A01 holds 1,000. A first shipment of 300 (P01) is taken back by a plain `reverse`, as 0.3 documents, and 1,000 are held again.
The cluster is upgraded and finalized. An increment of 100 is asked for, and a second partial shipment of 200 is advised.
Expected: the increment is approved, and 900 stay held. Nothing that ends a hold has been sent, and the old reversal's answer said 300.
Came: the increment is `already_reversed` while the hold is open, and the partial shipment releases all the rest.
--control: the shipment is taken back by the event that reverses P01. Needs CLOCKWORK_0_3.
"""

import os
import struct
import sys

from _operating import CONTROL, Ledger, verdict
from lib import give_up, new_id

EUROS, REQUEST, ADVICE, REVERSAL = struct.pack("<BH", 1, 978), 0, 1, 2
c, purchase = Ledger(os.environ.get("CLOCKWORK_0_3") or give_up("it needs CLOCKWORK_0_3")).up(0), new_id()


def event(step, flags, amount):
    return c.ask(64 + 56, purchase, 1, amount, EUROS + struct.pack("<BBqQ", step, flags, 0, 0))


c.ask(64 + 16, new_id(), 1, 10_000, EUROS + bytes(8))
event(1, REQUEST, 1000)
event(101, ADVICE, 300)
outcome, _, balance, _ = event(101, REVERSAL, 0) if CONTROL else c.ask(4, purchase, 1)
if (outcome, balance) != (1, 9000):
    give_up("the reversal")
c.kill_all()
c.bin = os.path.abspath(sys.argv[1])
c.up(0).whole().cli("upgrade", "--finalize", check=True)
increment = event(2, REQUEST, 100)[0]
held = 10_000 - 200 - event(102, ADVICE, 200)[2]
verdict((increment, held) == (1, 900), f"the increment has the outcome {increment}, and {held} are held")
