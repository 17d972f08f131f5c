"""An increment's advice that found no room is never held, if the purchase's first authorization was approved and used up (ISO-4, ISO-3).

Steps: A01 holds 100, and a partial shipment of 100 uses that up. The account then has as many holds as it may, so the advice of A02 for 500
says `too_many_holds`. The other holds are closed, and the advice of A03 for 50 finds room.
Expected: 550 are held. Such an advice "counts too, but holds nothing until a later event finds room". Release 0.3 holds 550.
Came: 50 are held, as the 500 are taken for a reversed capture.
--control: the account has no other holds.
"""

import struct

from _operating import CONTROL, Ledger, verdict
from lib import give_up, new_id

EUROS, REQUEST, ADVICE = struct.pack("<BH", 1, 978), 0, 1
c, purchase = Ledger().up(0), new_id()


def event(step, flags, amount):
    return c.ask(64 + 56, purchase, 1, amount, EUROS + struct.pack("<BBqQ", step, flags, 0, 0))[0]


c.ask(64 + 16, new_id(), 1, 10_000, EUROS + bytes(8))
outcomes, others = [event(1, REQUEST, 100), event(101, ADVICE, 100)], []
while not CONTROL and c.ask(6, other := new_id(), 1, 1, struct.pack("<I", 10**8))[0] == 1:
    others.append(other)
outcomes.append(event(2, ADVICE, 500))
for other in others:
    c.ask(11, new_id(), 1, 0, other.to_bytes(16, "little"))
outcomes.append(event(3, ADVICE, 50))
if outcomes != [1, 1, 1 if CONTROL else 15, 1]:
    give_up(f"the events have the outcomes {outcomes}")
held = 10_000 - 100 - c.ask(3, 0, 1)[2]
verdict(held == 550, f"650 are authorized and 100 posted, and {held} are held")
