"""An HTTP edge posts a row that was dismissed while its card was unknown, if the key has changed or release 0.3 dismissed it (CLEAR-9).

Steps: a row of 700 is the exception `unknown_card`, and is dismissed. The card key is changed, and `card link` links the card.
The same row is sent to `/v1/cards/{card}/purchases/{purchase}/events`.
With --old the key stays, but release 0.3 dismisses the row, and the cluster is upgraded and finalized. That needs CLOCKWORK_0_3.
Expected: `resolved`. The dismissal "stays with the card, where `clear` and the edges look for it".
Came: `ok`, and 700 are debited. `clear` then calls the row `resolved`, and exits 0.
Cause: `event_by_card` in edge/src/http/events.rs gives `heed_dismissal` only the linked ID, and `card link` binds nothing. And
`heed_dismissal` reads only the key that has `card.key()` for its account, while 0.3 kept a row's dismissal only under account 0.
--control: the key stays.
"""

import json
import os
import sys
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


def upgrade():
    c.kill_all()
    c.bin = os.path.abspath(sys.argv[1])
    c.up().whole().start("archive")


IS_OLD = "--old" in sys.argv
c = books((os.environ.get("CLOCKWORK_0_3") or give_up("it needs CLOCKWORK_0_3")) if IS_OLD else None)
open_account(1)
clear("card", CARD)
c.run("resolve", listed()[0], "--dismiss", check=True)
if IS_OLD:
    upgrade()
    c.run("upgrade", "--finalize", check=True)
elif not CONTROL:
    c.run("card", "change-key", check=True)
link(CARD, 1)
outcome = send_row("/v1/cards/" + c.call("POST", "/v1/card-lookups", {"number": str(CARD)})["card"])
clear("card", CARD)
verdict((outcome, paid(1)) == ("resolved", 0), f"the dismissed row got `{outcome}`, and the account has paid {paid(1)}")
