"""A row of two versions of a file is listed twice, its posting closes one, and `resolve` posts the other (CLEAR-1, CLEAR-8).

Steps: a `partial` row of 100 without a reference is `unknown_card`. The file gains a line of 5 and is run again. The card is linked, and that
file is run once more. Whatever is still listed is resolved with `--new`.
Expected: nothing is listed, and 105 are paid, as under release 0.3. Came: `resolve` exits with 0, and 205 are paid.
Cause: `is_listed` in `Cases::close`, admin/src/exceptions/cases.rs.
--control: the second version is run only after the link.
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
text = f"{HEAD}{HIGH},{hold},100,partial,\n"
if clear(text) != ["unknown_card"]:
    give_up("the first run")
text += f"{LOW},{key()},5,purchase,\n"
if not CONTROL:
    clear(text)
link(HIGH)
clear(text)
for it in listed():
    c.run("resolve", it, "--new")
verdict(paid() == 105, f"rows of 105 have moved {paid()}")
