"""The same file, run again, posts a row a second time once the card of its dismissed copy has been linked (CLEAR-2, CLEAR-9).

Steps: a file has one shipment of 100 twice, as equal `partial` rows without a step or a reference: on a replacement card that is not linked yet,
and on the account's old card. The second is posted. The first is `unknown_card`, and is dismissed as a copy. The new card is linked, and the
unchanged file is run again.
Expected: `resolved` and `done_before`, and 100 are paid, as under release 0.3.
Came: the row that was posted is posted again. `clear` exits with 0, no exception is open, and 200 are paid.
Cause: `Names::name` in admin/src/clear/names.rs counts identical rows under the account if the card is linked, and under the card if not.
So a link changes which copy a row is, and with that its digest.
--control: the new card stays unlinked.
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


KNOWN, UNKNOWN, hold = 4111111111111111, 5555555555554444, key()
ok("PUT", "1", {"balance": "10000", "currency": 978})
ok("POST", "1/holds", {"amount": "400"}, hold)
link(KNOWN)
text = f"card,hold,amount,type\n{UNKNOWN},{hold},100,partial\n{KNOWN},{hold},100,partial\n"
if clear(text) != ["unknown_card", "matched"]:
    give_up("the first run")
c.run("resolve", listed()[0], "--dismiss", check=True)
if not CONTROL:
    link(UNKNOWN)
results = clear(text)
verdict(paid() == 100, f"one row of 100 was posted and one dismissed; the same file then gave {results}, and {paid()} are paid")
