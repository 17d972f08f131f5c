"""A file that was cleared with exit code 0 before finalizing makes an exception of a posted row when it is run again afterwards (CLEAR-2, CLEAR-3).

Steps: before finalizing, Monday's file has a `partial` row of 100 with a reference. Tuesday's has it again, and the hold's final row of 100.
The upgrade is finalized, and Tuesday's file is run again.
Expected: both rows are `done_before`. A row with "that reference, and nothing differs" is "`done_before`, in any file".
Came: the `partial` row is `id_conflict`, and `clear` exits with 1. No money moves unless a person takes it for another payment.
Cause: `follow_posted_parts` in admin/src/clear/naming.rs mends the bit for the final row only before finalizing, and never in the former digest.
--control: the upgrade is not finalized. Needs CLOCKWORK_0_3.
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


KNOWN, hold = 4111111111111111, key()
ok("PUT", "1", {"balance": "10000", "currency": 978})
ok("POST", "1/holds", {"amount": "400"}, hold)
link(KNOWN)
c.kill_all()
c.bin = os.path.abspath(sys.argv[1])
c.up().whole().start("archive")
monday = f"card,hold,amount,type,reference\n{KNOWN},{hold},100,partial,74\n"
tuesday = f"{monday}{KNOWN},{hold},100,purchase,75\n"
if (clear(monday), clear(tuesday)) != (["matched"], ["done_before", "matched"]):
    give_up("the first runs")
if not CONTROL:
    c.cli("upgrade", "--finalize", check=True)
results = clear(tuesday)
verdict(results == ["done_before"] * 2, f"the same file gave {results}, and {len(listed())} exceptions are open")
