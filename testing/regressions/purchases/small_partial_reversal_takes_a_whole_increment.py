"""A hold's partial reversal that rounds to nothing, in the step of an increment, takes the whole increment off the hold (ISO-7, ISO-6).

iso8583.md says that a partial reversal "in the step of an increment gets 94". A euro account has a hold of 3,000 and an increment of 5,000,
which is 850,000 rupiah. An 0420 in the increment's step leaves 849,950 rupiah, which are still 5,000.

Expected: 94, and 8,000 stay held.
Came: 00, and 3,000 are held.
--control: it leaves 800,000 rupiah.
"""

import sys

from lib import Cluster, Iso, give_up, key

CONTROL = "--control" in sys.argv[2:]
c = Cluster(sys.argv[1], 21000)
c.up()


def ok(*call):
    answer = c.call(*call)
    if answer.get("outcome") != "ok":
        give_up(f"{call}: {answer}")
    return answer


def message(kind, step, amount, billed, more=()):
    return line.ask(kind, {2: "1", 3: "000000", 4: f"{amount:012}", 6: f"{billed:012}", 49: "360", 51: "978", 62: purchase + step, **dict(more)})[39]


line, purchase, wrong = Iso(c), key(), []
ok("PUT", "1", {"balance": "10000", "currency": 978})
if [message("0100", "A01", 510_000, 3000), message("0100", "A02", 850_000, 5000)] != ["00", "00"]:
    give_up("the hold")
code = message("0420", "A02", 850_000, 5000, {95: f"{800_000 if CONTROL else 849_950:012}" + "0" * 30})
held = 10_000 - int(ok("GET", "1")["balance"])
if held != 8000:
    wrong.append(f"the reversal got {code}, and {held} of 8000 are held")
print("BUG: " + "; ".join(wrong) if wrong else "held")
sys.exit(bool(wrong))
