"""The next event of a purchase holds again what the reversal of a capture has given back (ISO-7, ISO-12, CORE-10).

gateways.md says of a capture's reversal that "the hold does not grow again", and that "what the hold covers needs no approval".
Each account has 1,000. An 0100 holds all of it. A plain capture of 600 is reversed, so 400 are held, and the cardholder spends the 600.

  account 1: an 0420 lowers the hold by 100.    Expected: 300 held.    Came: 900 held, and arrears of 500.
  account 2: an 0200 completes for 400.         Expected: 00.          Came: 51, although the open hold covers it.

--control: the hold is for 400 from the start, and has no capture.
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


def message(kind, account, step, amount, more=()):
    return line.ask(kind, {2: str(account), 3: "000000", 4: f"{amount:012}", 49: "978", 62: purchase + step, **dict(more)})[39]


def held_and_owed(account):
    statement = ok("GET", f"{account}/holds")["statement"]
    return sum(int(hold["remaining"]) for hold in statement["holds"]), int(statement["arrears"])


line, purchase, wrong = Iso(c), key(), []
for account in 1, 2:
    ok("PUT", str(account), {"balance": "1000", "currency": 978})
    message("0100", account, "A01", 400 if CONTROL else 1000)
    if not CONTROL:
        capture = key()
        ok("POST", f"{account}/holds/{purchase}/captures", {"amount": "600"}, capture)
        ok("POST", f"{account}/reversals", {"id": capture})
    ok("POST", f"{account}/authorizations", {"amount": "600"})
    if held_and_owed(account) != (400, 0):
        give_up(f"held and owed: {held_and_owed(account)}")

code = message("0420", 1, "A02", 400, {95: f"{300:012}" + "0" * 30})
held, owed = held_and_owed(1)
if (held, owed) != (300, 0):
    wrong.append(f"a reversal that lowers a hold from 400 to 300 got {code}, and left {held} held and {owed} in arrears")
code = message("0200", 2, "P01", 400)
if code != "00":
    wrong.append(f"a completion of 400 against an open hold of 400 got {code}")
print("BUG: " + "; ".join(wrong) if wrong else "held")
sys.exit(bool(wrong))
