"""`resolve` says that it has applied a hold's partial reversal, and the hold stays as it was (CLEAR-9, ISO-7).

  1. An 0100 holds 10,000.
  2. An 0420 with field 95 lowers that to 4,000, but lacks field 62. It gets `30`, and is the exception `no_purchase_id`.
  3. The operator gives it its purchase, with a new step as iso8583.md demands: `resolve KEY --purchase ID --step A02`.

Expected: 4,000 are held, or the choice is refused and the exception stays open.
Came: "has been applied once", exit 0, the exception is closed for good, and 10,000 stay held.
--control: the message has its field 62.
"""

from _common import *
from lib import Iso, give_up, key

c, number, purchase = Books(), 4111111111111111, key()
c.open(1)
c.card(number, "link", "--account", 1)
line, fields = Iso(c), {2: str(number), 3: "000000", 4: f"{10_000:012d}", 11: "000001", 49: "978"}
if line.ask("0100", fields | {62: purchase + "A01"})[39] != "00":
    give_up("the hold")
line.ask("0420", fields | {11: "000002", 95: f"{4000:012d}" + "0" * 30} | ({62: purchase + "A02"} if CONTROL else {}))
codes = [c.resolve(it["key"], "--purchase", purchase, "--step", "A02") for it in c.exceptions()]
held, left = 100_000 - int(c.statement(1)["available"]), len(c.exceptions())
verdict(held == 4000 or left > 0, f"{held} are held where 4000 were to stand; resolve exited {codes}, and {left} exceptions are open")
