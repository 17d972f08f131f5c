"""After `archive expire`, the dismissal of an unknown card's row never reaches its account, and the row is posted (CLEAR-9).

Steps: a row of 700 is the exception `unknown_card`, and is dismissed. `archive expire` passes it. The card is linked, and the file is
run again. Then the same row is sent by its account, over HTTP. A file with the column `account` does the same.
Expected: both are `id_conflict`, as a choice lasts through `archive expire`.
Came: `ok`, and 700 are debited.
With --at-once nothing expires, but the file is run before the archive has the dismissal, with the same result.
--control: nothing expires.
"""

import json
import sys
import time
from pathlib import Path

from _operating import CONTROL, Ledger, need, verdict
from lib import give_up, key

CARD = 4111111111111111
PURCHASE = key()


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


def clear(column, holder, *options):
    path = Path(c.dir, "day.csv")
    path.write_text(f"{column},life_cycle,amount,currency,step,reference\n{holder},{PURCHASE},700,978,P01,74\n")
    return c.run("clear", path, *options)


def listed():
    return [it["key"] for it in json.loads(c.cli("exceptions", "--json", check=True).stdout)["exceptions"]]


def link(number, account):
    if c.card(number, "link", "--account", account).returncode:
        give_up("the link")


def send_row(path):
    row = {"step": "P01", "class": "row", "amount": "700", "currency": 978, "digest": "74"}
    return c.call("POST", f"{path}/purchases/{PURCHASE}/events", row)["outcome"]


AT_ONCE = "--at-once" in sys.argv
c = books()
open_account(1)
clear("card", CARD)
c.run("resolve", listed()[0], "--dismiss", check=True)
if not (CONTROL or AT_ONCE):
    time.sleep(1.1)
    now = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    listed()
    c.run("archive", "expire", "--yes", "--before", now, check=True)
link(CARD, 1)
if not AT_ONCE:
    listed()  # This waits for the archive.
if "id_conflict" not in clear("card", CARD).stdout:
    verdict(False, f"the file's row is no conflict, and the account has paid {paid(1)}")
outcome = send_row("/v1/accounts/1")
verdict((outcome, paid(1)) == ("id_conflict", 0), f"the dismissed row got `{outcome}`, and the account has paid {paid(1)}")
