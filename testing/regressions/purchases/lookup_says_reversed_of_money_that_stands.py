"""A lookup's `reversed` ("whether a reversal has given it back in full") contradicts the money (ARCH-8).

  account 1: a plain hold of 1,000 has a capture of 900, and is then reversed. 900 stay debited.
  account 2: an 0100 of 1,000 has a partial 0220 of 1,000. The 0420 of its A01 then gives back nothing at all.
  account 3: an 0200 of 1,000 is reversed, and its clearing row then posts all of it.

Expected: `reversed` is false.
Came: it is true for all three.
--control: nothing is captured, completed or cleared, so that `reversed` is rightly true.
"""

import sys

from lib import Cluster, Iso, give_up, key

CONTROL = "--control" in sys.argv[2:]
c = Cluster(sys.argv[1], 21000)
with open(c.file, "w") as file:
    file.write('archive = "archive"\narchiver = "settlement"\n' + c.text)
c.up()
c.start("archive")


def ok(*call):
    answer = c.call(*call)
    if answer.get("outcome") != "ok":
        give_up(f"{call}: {answer}")
    return answer


def message(kind, account, step, amount, more=()):
    answer = line.ask(kind, {2: str(account), 3: "000000", 4: f"{amount:012}", 49: "978", 62: purchase + step, **dict(more)})
    if answer[39] not in ("00", "25"):
        give_up(f"{kind} {step}: {answer}")


def await_archive():
    if c.cli("archive", "--until-now").returncode:
        give_up("the archive did not catch up")


line, purchase, wrong = Iso(c), key(), []
for account in 1, 2, 3:
    ok("PUT", str(account), {"balance": "1000", "currency": 978})
ok("POST", "1/holds", {"amount": "1000"}, purchase)
message("0100", 2, "A01", 1000)
message("0200", 3, "P01", 1000)
message("0420", 3, "P01", 1000)
if not CONTROL:
    ok("POST", f"1/holds/{purchase}/captures", {"amount": "900"})
    message("0220", 2, "P01", 1000, {60: "PARTIAL"})
    ok("POST", f"3/purchases/{purchase}/events", {"step": "P01", "class": "row", "digest": "74", "amount": "1000", "currency": 978})
ok("POST", "1/reversals", {"id": purchase})
message("0420", 2, "A01", 1000)
await_archive()

for account in 1, 2, 3:
    paid = 1000 - int(ok("GET", str(account))["statement"]["posted"])
    said = ok("GET", f"{account}/authorizations/{purchase}")["reversed"]
    if said != (paid == 0):
        wrong.append(f"account {account} has paid {paid} of 1000, and `reversed` is {said}")
print("BUG: " + "; ".join(wrong) if wrong else "held")
sys.exit(bool(wrong))
