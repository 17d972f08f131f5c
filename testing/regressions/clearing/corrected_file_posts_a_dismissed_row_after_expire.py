"""A dismissed row is posted after `archive expire`, if another line of its file has been corrected (CLEAR-9).

Steps: a refund of 100 without a step or a reference is `unknown_card`, and is dismissed. The archive is expired, and the card is linked.
The file is run again with one more line, for another purchase.
Expected: the refund is not credited. The dismissal "stays with the card, where `clear` and the edges look for it".
Came: it is `credited`, and `clear` exits with 0. Release 0.3 does the same.
Cause: `Names::name` in admin/src/clear/names.rs puts a sum over the whole file in the row's digest, so `leave_out_resolved` reads another key.
--control: the file stays as it is.
"""

import csv
import json
import time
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
text = f"card,hold,amount,type\n{UNKNOWN},{key()},100,refund\n"
if clear(text) != ["unknown_card"]:
    give_up("the first run")
c.run("resolve", listed()[0], "--dismiss", check=True)
time.sleep(1.1)
now = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
listed()
c.run("archive", "expire", "--yes", "--before", now, check=True)
link(UNKNOWN)
results = clear(text if CONTROL else f"{text}{KNOWN},{hold},50,purchase\n")
verdict(paid() == (0 if CONTROL else 50), f"the dismissed refund was `{results[0]}`, and {paid()} are paid")
