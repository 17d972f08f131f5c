"""Correcting one row's card posts another, unchanged row a second time (CLEAR-1).

Steps: a file has equal `partial` rows of 100 without a reference, on an unknown card and on a linked one, which is posted. The unknown card's
number is corrected to a higher one, which is not linked either, and the file is run again.
Expected: `unknown_card` and `done_before`, and 100 are paid, as under release 0.3. Came: `matched` again, and 200 are paid.
Cause: `Names::copies_on_lower_cards` in admin/src/clear/names.rs renumbers the posted row, while the file's name ignores cards.
--control: the corrected number is still below the linked card's.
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
link(MIDDLE)
text = f"{HEAD}{LOW},{hold},100,partial,\n{MIDDLE},{hold},100,partial,\n"
if clear(text) != ["unknown_card", "matched"]:
    give_up("the first run")
results = clear(text.replace(str(LOW), str(4000056655665556 if CONTROL else HIGH)))
verdict(paid() == 100, f"the account has one row of 100; the corrected file gave {results}, and {paid()} are paid")
