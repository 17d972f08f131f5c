"""Once a shard's `account_memory` is full, one mended `unknown_card` exception keeps `clear` from posting any file (CLEAR-4, CLEAR-8).

Steps: a row is the exception `unknown_card`. The card is linked and the file is run again, which posts it. Accounts are opened until the
shard says `ledger_full`. Another file, with one sound row of another account, is cleared.
Expected: it is posted, as in release 0.3. A row needs no `account_memory`, and nobody has resolved anything.
Came: `clear` posts nothing, and exits 1 with "the ledger cannot keep the earlier resolutions". `exceptions` exits 1 too.
Cause: `decide_choice` in ledger/src/rules/resolving.rs demands room even for an event's own choice, which it does not store. And
`clear` gives up on any error of `bind_choices_by_key`.
--control: the shard is not filled.
"""

import time
from pathlib import Path

from _operating import CONTROL, Ledger, need, opening, verdict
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


def link(number, account):
    if c.card(number, "link", "--account", account).returncode:
        give_up("the link")


c = books(account_memory="1MiB")
open_account(1)
open_account(2)
clear("card", CARD)
link(CARD, 1)
if clear("card", CARD).returncode:
    give_up("the second run")
first = 100
while not CONTROL and c.settle([opening(first + n, 1) for n in range(500)])[-1][0] == 1:
    first += 500
time.sleep(3)
code = clear("account", 2).returncode
verdict(paid(2) == 700, f"`clear` exits {code}, and has posted {paid(2)} of 700")
