"""`resolve` exits 1 with "nothing was done", but has filed the reversal, closed its exception and voided a later payment (CLEAR-9).

Steps: a reversal of P01 is the exception `no_account`. The account is opened, and the exception is resolved with its own ID and step.
That fails, and advises `--dismiss`, which the operator then gives. An advice of 500 for P01 arrives.
Expected: either exit 0, or what exit 1 promises: it "keeps no choice and moves nothing", so the exception stays listed and can be dismissed.
Came: exit 1, the exception is gone, `--dismiss` fails with "has been sent again", and the advice posts nothing.
Cause: the ledger files an event's own reversal although it says `nothing_to_reverse`. `send_choices` in admin/src/exceptions/command.rs
takes that answer for a refusal, where `deliver_remedies` takes it for success.
--control: the advice comes first.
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


def paid(account):
    return 10_000 - int(c.call("GET", str(account))["statement"]["posted"])


def listed():
    return [it["key"] for it in json.loads(c.cli("exceptions", "--json", check=True).stdout)["exceptions"]]


def send(kind, amount):
    event = {"step": "P01", "class": kind, "amount": str(amount), "currency": 978}
    return c.call("POST", f"1/purchases/{PURCHASE}/events", event)["outcome"]


c = books()
if send("reversal", 0) != "no_account":
    give_up("the exception")
open_account(1)
if CONTROL:
    send("advice", 500)
[name] = listed()
code = c.run("resolve", name, "--purchase", PURCHASE, "--step", "P01").returncode
left = listed()
if code:
    c.run("resolve", name, "--dismiss")
send("advice", 500)
verdict(code == 0 or (left == [name] and paid(1) == 500), f"`resolve` exits {code}, {len(left)} are open, and the advice has posted {paid(1)}")
