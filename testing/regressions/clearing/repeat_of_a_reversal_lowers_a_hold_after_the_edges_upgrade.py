"""The repeat of a reversal that an edge of the previous release has answered gets another answer at a new edge, and moves money (ISO-2, ISO-9).

Steps: an 0100 holds 100.00. An increment of 20.00 is lost, and is reversed with zeros in field 95, which gets `25` with field 63.
The edge is upgraded, and the switch repeats the reversal. `--control` restarts the edge with the previous release.
Expected: `25` again, and 100.00 held.
Came: `00`, and 80.00 held. Nothing was finalized.
"""

import os
import sys

from _money import CARD, Money
from lib import Iso, give_up
from small_ledger import CONTROL, verdict
from stored import previous_program

new, sys.argv[1] = os.path.abspath(sys.argv[1]), previous_program()
c = Money().books()
c.open_in_euros(1)
c.ok("POST", "/v1/cards", {"number": CARD, "account": "1"})
purchase = c.key()


def send(kind, step, amount):
    fields = {2: CARD, 3: "000000", 4: f"{amount:012}", 11: f"{step:06}", 49: "978", 62: f"{purchase}A{step:02}"}
    answer = Iso(c).ask(kind, fields if kind == "0100" else fields | {95: "0" * 42})
    return answer[39], answer.get(63), c.held(1)


if send("0100", 1, 10_000)[0] != "00" or not (first := send("0420", 2, 2_000))[1]:
    give_up("the messages were not decided")
c.kill("edge0")
c.bin = c.bin if CONTROL else new
c.start("edge0")
again = send("0421", 2, 2_000)
verdict(again == first, f"the code, the position and the hold were {first}, and are {again} after the repeat")
