"""Until the upgrade is finalized, a `partial` row is posted twice if its file repeats it, with its reference, on the account's other card (CLEAR-1).

Steps: a cluster of 0.3 gets the new program. A file has one shipment of 100, with the reference 74, on the old card and again on its replacement.
Expected: 100 are paid. Release 0.3 calls the second line `done_before`, and the finalized rules make it an exception.
Came: both are `matched`, `clear` exits with 0, and 200 are paid.
Cause: `Names::name` in admin/src/clear/names.rs changes the second row's former digest although both rows have the same reference.
--control: the upgrade is finalized first. Needs CLOCKWORK_0_3.
"""

import csv
import json
import os
import sys
from pathlib import Path

from _operating import CONTROL, Ledger, need, verdict
from lib import give_up, key

c = Ledger(os.environ.get("CLOCKWORK_0_3") or give_up("it needs CLOCKWORK_0_3"))
c.cli("card", "new-key", c.dir + "/card.key", check=True)
Path(c.file).write_text('archive = "archive"\narchiver = "settlement"\ncard_key = "card.key"\n' + c.text)
c.up().start("archive")
need("the archive", lambda: c.cli("exceptions").returncode == 0)


def ok(*call):
    if c.call(*call)["outcome"] != "ok":
        give_up(str(call))


def paid():
    return 10_000 - int(c.call("GET", "1")["statement"]["posted"])


def clear(text):
    path = Path(c.dir, "day.csv")
    path.write_text(text)
    code = c.cli("clear", path).returncode
    results = [row["result"] for row in csv.DictReader(Path(f"{path}.report").read_text().splitlines())]
    print(f"clear: exit {code}, {results}, and {paid()} are paid")
    return results


def listed():
    return [it["key"] for it in json.loads(c.cli("exceptions", "--json", check=True).stdout)["exceptions"]]


def link(number):
    if c.card(number, "link", "--account", 1).returncode:
        give_up("the link")


KNOWN, OTHER, hold = 4111111111111111, 5555555555554444, key()
ok("PUT", "1", {"balance": "10000", "currency": 978})
ok("POST", "1/holds", {"amount": "400"}, hold)
link(KNOWN)
c.kill_all()
c.bin = os.path.abspath(sys.argv[1])
c.up().whole().start("archive")
link(OTHER)
if CONTROL:
    c.cli("upgrade", "--finalize", check=True)
results = clear(f"card,hold,amount,type,reference\n{KNOWN},{hold},100,partial,74\n{OTHER},{hold},100,partial,74\n")
verdict(paid() == 100, f"two rows of 100 with one reference were {results}, and {paid()} are paid")
