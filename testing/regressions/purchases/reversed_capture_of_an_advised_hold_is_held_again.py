"""A reversed capture is still held again by the next event, if it took all of a hold that an advice had placed (CORE-10, ISO-7).

Steps: on an account of 1,000, the advice of A01 holds 1,000. A plain capture takes all of it, and is reversed. The cardholder spends the 1,000.
Then A02 lowers the hold by 100.
Expected: nothing moves. "The hold does not grow again."
Came: the event that lowers the hold raises it to 900, all of it arrears.
--control: A01 is a request.
"""

import struct

from _operating import CONTROL, Ledger, verdict
from lib import give_up, new_id

EUROS, REQUEST, ADVICE = struct.pack("<BH", 1, 978), 0, 1
c, purchase, capture = Ledger().up(0), new_id(), new_id()


def event(step, flags, amount):
    return c.ask(64 + 56, purchase, 1, amount, EUROS + struct.pack("<BBqQ", step, flags, 0, 0))


answers = [
    c.ask(64 + 16, new_id(), 1, 1000, EUROS + bytes(8)),
    event(1, REQUEST if CONTROL else ADVICE, 1000),
    c.ask(9, capture, 1, 1000, purchase.to_bytes(16, "little")),
    c.ask(4, capture, 1),
    c.ask(1, new_id(), 1, 1000),
    event(2, ADVICE, -100),
]
if any(answer[0] != 1 for answer in answers):
    give_up(f"the answers are {answers}")
_, _, held, arrears = struct.unpack("<Qqqq", answers[-1][3])
verdict(held == arrears == 0, f"lowering the hold by 100 changed it by {held}, and the arrears by {arrears}")
