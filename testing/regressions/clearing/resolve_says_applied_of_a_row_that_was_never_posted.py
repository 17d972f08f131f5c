"""`resolve`, `clear --dry-run` and the feed say that a row has been applied, although it never was (CLEAR-2, CLEAR-3, CLEAR-9).

Steps: a row of 700 euros is the exception `unknown_card`. The card is linked to an account in dollars, and the file is run again, so
the row is now `other_currency`. Somebody lists the exceptions. The first exception is resolved with its own ID and step, and the file is rehearsed.
Expected: both exit 1, since nothing is posted and nobody has resolved the row.
Came: `resolve` exits 0 with "has been applied once". The rehearsal exits 0 with `resolved`. The feed has a `resolve` that nobody chose.
Cause: `due_for_binding` in admin/src/exceptions/by_key.rs takes a case that is closed only by its successor for one that was applied,
and `bind_choices_by_key` then has the ledger record its own choice.
--control: the account is in euros, so the second run posts the row.
"""

import json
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


c = books()
open_account(1, 978 if CONTROL else 840)
clear("card", CARD)
[first] = listed()
link(CARD, 1)
clear("card", CARD)
listed()
codes = [c.run("resolve", first, "--purchase", PURCHASE, "--step", "P01").returncode, clear("card", CARD, "--dry-run").returncode]
verdict(paid(1) == 700 or codes == [1, 1], f"`resolve` and the rehearsal exit {codes}, and the account has paid {paid(1)}")
