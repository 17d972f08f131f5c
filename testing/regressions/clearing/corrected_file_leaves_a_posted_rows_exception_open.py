"""A row's exception stays open after the row is posted, if another line of its file was corrected, and `resolve` posts it again (CLEAR-2, CLEAR-9).

Steps: a `partial` row of 100 without a step or a reference is `unknown_card`. The card is linked, another purchase's amount in the file is
corrected, and the whole file is run again, as clearing.md says. That posts the row, and exits with 0. The operator then resolves whatever is
still listed, with `--new`. No other choice but `--dismiss` is taken: a free step is refused, and its own step, P00, cannot be typed.
Expected: "run the file again, which closes the exception", and `resolve` refuses if "the event has been applied since". Release 0.3 closes it.
Came: the posted row is still listed as `unknown_card`, a reason that says that it has moved no money. `resolve` exits with 0, and 200 are paid.
Cause: `Names::name` in admin/src/clear/names.rs puts a sum over the whole file in the row's digest. Neither `Remedy::is_among` nor the ledger
links the exception to the posted row, and `take_event` does not doubt a remedy.
--refund: the row is a refund, which stays listed but is not credited twice. --control: the other line stays as it is.
"""

import csv
import json
import sys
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


KNOWN, UNKNOWN, hold = 4111111111111111, 5555555555554444, key()
ok("PUT", "1", {"balance": "10000", "currency": 978})
ok("POST", "1/holds", {"amount": "400"}, hold)
link(KNOWN)
kind, due, name = ("refund", -100, key()) if "--refund" in sys.argv else ("partial", 100, hold)
text = f"card,hold,amount,currency,type\n{UNKNOWN},{name},100,978,{kind}\n{KNOWN},{key()},55,840,purchase\n"
if clear(text) != ["unknown_card", "other_currency"]:
    give_up("the first run")
own, other = (row["exception"] for row in csv.DictReader(Path(c.dir, "day.csv.report").read_text().splitlines()))
link(UNKNOWN)
clear(text if CONTROL else text.replace(",55,840,", ",50,978,"))
c.run("resolve", other, "--dismiss", check=True)
is_open = own in listed()
if is_open:
    c.run("resolve", own, "--new")
moved = paid() - (0 if CONTROL else 50)
verdict(moved == due and not is_open, f"the posted row's exception was {'open' if is_open else 'closed'}, and the row of {due} has moved {moved}")
