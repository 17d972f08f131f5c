"""An 0120 for 0 that lacks its currency gets `00`, moves nothing and is no exception, so its hold stays for a week (ISO-6, ISO-8).

  1. A pump's 0100 holds 7,500.
  2. It sells nothing. Its 0120 for 0 has the purchase's ID and `A01`, but no field 49. Nothing marks it as a verification's.

Expected: it takes its step back, or gets `30` and becomes an exception. "An advice that cannot be applied never gets 00."
Came: `00`, no exception, and 7,500 stay held.
--control: it has field 49.
"""

from _common import *
from lib import Iso, give_up, key

c, number = Books(), 4111111111111111
c.open(1)
c.card(number, "link", "--account", 1)
line, fields = Iso(c), {2: str(number), 3: "000000", 11: "000001", 62: key() + "A01"}
if line.ask("0100", fields | {4: f"{7500:012d}", 49: "978"})[39] != "00":
    give_up("the hold")
code = line.ask("0120", fields | {4: "0" * 12, 39: "00"} | ({49: "978"} if CONTROL else {}))[39]
held, left = 100_000 - int(c.statement(1)["available"]), len(c.exceptions())
verdict(held == 0 or (code != "00" and left == 1), f"the advice got {code}; {held} are held, and {left} exceptions are open")
