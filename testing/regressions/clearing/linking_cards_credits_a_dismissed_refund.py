"""An unchanged file credits a refund that was dismissed, once its card is linked (CLEAR-9).

Steps: equal refunds of 100 without a step or a reference, under one ID, are on two unknown cards. Both are dismissed. Both cards are linked to
one account, and the file is run again.
Expected: `resolved` twice, as under release 0.3. Came: the second is `credited`, with exit code 0.
Cause: `Names::name` in admin/src/clear/names.rs still counts final rows by account once their cards are linked.
--control: only the second card is linked.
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
refund = key()
text = f"{HEAD}{LOW},{refund},100,refund,\n{HIGH},{refund},100,refund,\n"
if clear(text) != ["unknown_card"] * 2:
    give_up("the first run")
for it in listed():
    c.run("resolve", it, "--dismiss", check=True)
if not CONTROL:
    link(LOW)
link(HIGH)
results = clear(text)
verdict(paid() == 0, f"two dismissed refunds gave {results}, and {-paid()} are credited")
