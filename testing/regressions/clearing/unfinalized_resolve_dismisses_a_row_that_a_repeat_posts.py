"""Before finalizing, `resolve` dismisses an unknown card's row, which a repeat then posts (CLEAR-9).

Steps: a cluster of 0.3 is upgraded and not finalized. A row of 700 is the exception `unknown_card`, and is dismissed. The card is linked,
and the file is run again, which says `resolved`. The row is sent by its account, over HTTP.
Expected: `resolve` asks for finalizing, as until then it "takes only an event's own ID and step, or an exception that no repeat could
apply". Or else the dismissal holds.
Came: `resolve` exits 0, and 700 are debited.
Cause: `Resolver::resolve` in admin/src/exceptions/resolve.rs calls `dismiss_unknown_card` and returns before it looks at `is_finalized`.
--control: the upgrade is finalized first. Needs CLOCKWORK_0_3.
"""

import json
import os
import sys
from pathlib import Path

from _operating import CONTROL, Ledger, need, verdict, words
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


c = books(os.environ.get("CLOCKWORK_0_3") or give_up("it needs CLOCKWORK_0_3"))
open_account(1)
upgrade()
if CONTROL:
    c.run("upgrade", "--finalize", check=True)
clear("card", CARD)
if "--finalize" in words(c.run("resolve", listed()[0], "--dismiss")):
    verdict(True, "it asks for finalizing")
link(CARD, 1)
listed()  # This waits for the archive.
if "resolved" not in clear("card", CARD).stdout:
    give_up("the second run")
outcome = send_row("/v1/accounts/1")
verdict(paid(1) == 0, f"the dismissed row got `{outcome}`, and the account has paid {paid(1)}")
