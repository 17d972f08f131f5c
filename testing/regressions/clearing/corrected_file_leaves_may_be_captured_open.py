"""A `may_be_captured` row that a corrected file has posted stays listed, and `resolve` posts it again (CLEAR-1).

Steps: a hold has a capture of 30, so its `partial` row of 100 without a reference is `may_be_captured`. The capture is reversed. The file gains
the hold's final row of 5, and is run again, which posts both. Whatever is still listed is resolved with `--new`.
Expected: nothing is listed, and 105 are paid, as under release 0.3. Came: `resolve` exits with 0, and 205 are paid.
Cause: `Case::is_renamed_in` in admin/src/exceptions/cases.rs asks `is_mendable`, which lacks this reason.
--control: the file has the final row from the start.
"""

import csv
import json
from pathlib import Path

from _operating import CONTROL, Ledger, need, verdict
from lib import give_up, key

c = Ledger()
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


LOW, MIDDLE, HIGH, hold = 4012888888881881, 4111111111111111, 5555555555554444, key()
HEAD = "card,hold,amount,type,reference\n"
ok("PUT", "1", {"balance": "10000", "currency": 978})
ok("POST", "1/holds", {"amount": "400"}, hold)
link(LOW)
capture = key()
ok("POST", f"1/holds/{hold}/captures", {"amount": "30"}, capture)
text, final = f"{HEAD}{LOW},{hold},100,partial,\n", f"{LOW},{hold},5,purchase,\n"
if clear(text + final if CONTROL else text)[0] != "may_be_captured":
    give_up("the first run")
ok("POST", "1/reversals", {"id": capture})
clear(text + final)
for it in listed():
    c.run("resolve", it, "--new")
verdict(paid() == 105, f"rows of 105 have moved {paid()}")
