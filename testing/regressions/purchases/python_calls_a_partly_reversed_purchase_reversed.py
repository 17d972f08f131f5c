"""Python's `History.reversed` says that a purchase was given back in full while nearly all of it stands (ARCH-8).

  account 1: an 0200 of 1,000, and an 0420 that leaves 900 of it.
  account 2: an 0100 of 900, an increment of 100, and the reversal of that increment.

Expected: `reversed` is false, as the edge's lookup says.
Came: it is true.
--control: there are no reversals.
"""

import sys
from uuid import UUID

import clockwork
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
for account in 1, 2:
    ok("PUT", str(account), {"balance": "1000", "currency": 978})
message("0200", 1, "P01", 1000)
message("0100", 2, "A01", 900)
message("0100", 2, "A02", 100)
if not CONTROL:
    message("0420", 1, "P01", 1000, {95: f"{900:012}" + "0" * 30})
    message("0420", 2, "A02", 100)
await_archive()

archive = clockwork.Archive(c.dir + "/archive")
for account in 1, 2:
    stands = 1000 - int(ok("GET", str(account))["balance"])
    at_edge = ok("GET", f"{account}/authorizations/{purchase}")["reversed"]
    if archive.authorization(account, UUID(purchase)).reversed:
        wrong.append(f"{stands} of 1000 stand on account {account}, and Python says reversed (the edge says {at_edge})")
print("BUG: " + "; ".join(wrong) if wrong else "held")
sys.exit(bool(wrong))
