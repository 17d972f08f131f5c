"""A plain refund that names a purchase's hold as its `pending` ends that hold in the record, but not in the account (ISO-4, CORE-16).

`post_refund` "ends the pending refund that it names, if that is still there", and does nothing to a hold. An 0100 holds 800, and an issuer
refunds 50 with the purchase's ID as `pending`. The 800 stay held.

Expected: an increment of 100 gets 00, and a partial completion of 200 then leaves 700 held.
Came: the increment gets 05 (`already_reversed`), and the partial completion gives the whole rest of the hold back.
--control: the refund names nothing.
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


def message(kind, step, amount, more=()):
    return line.ask(kind, {2: "1", 3: "000000", 4: f"{amount:012}", 49: "978", 62: purchase + step, **dict(more)})[39]


def held():
    return sum(int(hold["remaining"]) for hold in ok("GET", "1/holds")["statement"]["holds"])


line, purchase, wrong = Iso(c), key(), []
ok("PUT", "1", {"balance": "1000", "currency": 978})
message("0100", "A01", 800)
c.call("POST", "1/refunds", {"amount": "50"} if CONTROL else {"amount": "50", "pending": purchase})
if held() != 800:
    give_up(f"{held()} are held")
codes = [message("0100", "A02", 100), message("0220", "P01", 200, {60: "PARTIAL"})]
if codes != ["00", "00"] or held() != 700:
    wrong.append(f"the increment and the partial completion got {codes}, and {held()} are held where 700 are due")
print("BUG: " + "; ".join(wrong) if wrong else "held")
sys.exit(bool(wrong))
