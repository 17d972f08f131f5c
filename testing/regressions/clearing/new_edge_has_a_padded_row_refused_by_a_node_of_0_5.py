"""A row with a padded reference is `invalid` if a new edge sends it to a node of the previous release (UP-1, CLEAR-16).

Steps: the previous release posts such a row. The edge is upgraded, as when the nodes have gone back or are not all restarted yet.
The gateway repeats the row and sends another. `--control` sends the references without padding.
Expected: both get `ok`, and each is posted once.
Came: both get `invalid`, which blames the sender's clock, and is final.
"""

import os
import sys

from _money import Money
from lib import give_up
from small_ledger import CONTROL, verdict
from stored import previous_program

new, sys.argv[1] = os.path.abspath(sys.argv[1]), previous_program()
c = Money().books()
c.open_in_euros(1)
purchase = c.key()


def send(step):
    return c.event(1, purchase, step, "row", 700, digest=f"74{step[1:]}" + ("" if CONTROL else "   "))


if send("P01") != "ok":
    give_up("the previous release did not take the row")
c.kill("edge0")
c.bin = new
c.start("edge0")
seen = [send("P01"), send("P02")], c.paid(1), [it["reason"] for it in c.exceptions()]
verdict(seen == (["ok", "ok"], 1400, []), f"the answers, the payments and the exceptions are {seen}")
