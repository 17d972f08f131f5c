"""A row with a reference is `done_before` but stays listed as `unknown_card`, and `resolve` posts it again (CLEAR-1, CLEAR-8).

Steps: a file has one `partial` row of 100 with one reference on a linked card and on a higher, unknown one. That card is linked, and its row is
sent again alone. Whatever is still listed is resolved with `--new`.
Expected: nothing is listed, and 100 are paid, as under release 0.3. Came: `resolve` exits with 0, and 200 are paid for one reference.
Cause: `Names::name` in admin/src/clear/names.rs adds `copies_on_lower_cards` even to a row with a reference.
--control: the unknown card has the lower number.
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
known, unknown = (HIGH, LOW) if CONTROL else (LOW, HIGH)
link(known)
text = f"{HEAD}{unknown},{hold},100,partial,74\n"
if clear(f"{text}{known},{hold},100,partial,74\n") != ["unknown_card", "matched"]:
    give_up("the first run")
link(unknown)
clear(text)
for it in listed():
    c.run("resolve", it, "--new")
verdict(paid() == 100, f"one reference of 100 has moved {paid()}")
