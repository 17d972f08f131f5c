"""A row that conflicts only in its currency is an exception that `exceptions` never lists, if the first row named none (CLEAR-7).

Steps: a plain hold's row P01 of 700 has no currency, and is posted on an account in euros. Another file has the same row in dollars.
Expected: `clear` exits 1 with an exception, which is listed and can be dismissed.
Came: `clear` exits 1 with `id_conflict`, nothing is listed, and `--dismiss` is refused as "has been sent again". So that file never exits 0.
Cause: `Remedy::has_currency_of` in admin/src/exceptions/cases.rs lets a change without a currency match any, where the ledger goes by the account's.
--control: the first row names euros.
"""

import json
from pathlib import Path

from _operating import CONTROL, Ledger, need, verdict
from lib import give_up, key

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


def listed():
    return [it["key"] for it in json.loads(c.cli("exceptions", "--json", check=True).stdout)["exceptions"]]


def clear_row(currency):
    path = Path(c.dir, "day.csv")
    path.write_text(f"account,hold,amount,currency,step,reference\n1,{PURCHASE},700,{currency},P01,74\n")
    return c.run("clear", path).returncode


c = books()
open_account(1)
c.call("POST", "1/holds", {"amount": "1000"}, PURCHASE)
if (clear_row(978 if CONTROL else ""), clear_row(840)) != (0, 1):
    give_up("the rows")
name, found = Path(c.dir, "day.csv.report").read_text().strip().split(",")[-1], listed()
code = c.run("resolve", name, "--dismiss").returncode
verdict(found == [name], f"the report names exception {name}, the list has {found}, and `--dismiss` exits {code}")
