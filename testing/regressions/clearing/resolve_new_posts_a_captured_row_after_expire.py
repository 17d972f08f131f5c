"""`resolve --new` posts a row that a capture has already paid, once the archive has lost the start of its purchase (CLEAR-10, CLEAR-1).

Steps: a plain hold of 1,000, whose ID the ledger has forgotten, is captured as 300 and 700. The row P01 of 300 matches its capture. The row of 700
has P01 too, and is the exception `id_conflict`. `archive expire` removes the hold and its captures, and keeps the exception. It is resolved with `--new`.
Expected: exit 1, as before the expiry. clearing.md promises that if the hold has had no final row, and also if "the archive lacks a part of the
purchase. The exception then becomes `too_old`".
Came: exit 0 at the first try, with no warning, and the cardholder has paid 1,700 for 1,000.
Cause: `bring_records` in admin/src/exceptions/command.rs vouches for any `is_lasting` reason. That shows only that the event was not applied,
but `remedy_for` in the ledger then skips the check for captures too, as it has neither a record nor an open hold.
--control: nothing expires.
"""

import json
import time
from pathlib import Path

from _operating import CONTROL, Ledger, need, verdict
from lib import give_up, key, new_id


def books(binary=None, **layout):
    c = Ledger(binary, **layout)
    c.cli("card", "new-key", c.dir + "/card.key", check=True)
    Path(c.file).write_text('archive = "archive"\narchiver = "settlement"\ncard_key = "card.key"\n' + c.text)
    c.up().start("archive")
    need("the archive", lambda: c.cli("exceptions").returncode == 0)
    return c


def open_account(account, currency=978):
    if c.call("PUT", str(account), {"balance": "10000", "currency": currency})["outcome"] != "ok":
        give_up("the opening")


def paid(account):
    return 10_000 - int(c.call("GET", str(account))["statement"]["posted"])


def listed():
    return [it["key"] for it in json.loads(c.cli("exceptions", "--json", check=True).stdout)["exceptions"]]


def clear_row(amount, reference):
    path = Path(c.dir, "day.csv")
    path.write_text(f"account,hold,amount,type,step,reference\n1,{hold},{amount},partial,P01,{reference}\n")
    return c.run("clear", path).stdout


def send(path, amount, name):
    need(path, lambda: c.call("POST", path, {"amount": str(amount)}, name)["outcome"] == "ok")


c, hold = books(id_memory="1MiB"), key(new_id(int(time.time() * 1000) - 200_000))
open_account(1)
# Old requests fill the memory for IDs, so that the ledger forgets that time.
need("forgetting", lambda: c.settle([(1, new_id(int(hold[:12], 16) + 9), 2, 1) for _ in range(500)])[-1][0] == 66)
send("1/holds", 1000, hold)
send(f"1/holds/{hold}/captures", 300, key())
send(f"1/holds/{hold}/captures", 700, key())
time.sleep(1.1)
between = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
time.sleep(0.5)
if "posted_before" not in clear_row(300, 7401) or "id_conflict" not in clear_row(700, 7402):
    give_up("the rows")
[name] = listed()
if not CONTROL:
    c.run("archive", "expire", "--yes", "--before", between, check=True)
code = c.run("resolve", name, "--new").returncode
verdict(paid(1) == 1000, f"`resolve --new` exits {code}, and the account has paid {paid(1)} for 1,000")
