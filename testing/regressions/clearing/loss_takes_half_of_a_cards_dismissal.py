"""After an accepted loss, an unknown card's row still counts as dismissed for `clear` and `exceptions`, but an edge posts it (CLEAR-9).

Steps: two shards. 24 rows are the exception `unknown_card`. r0s0 dies, and each is dismissed. Shard 0's other replica and its witness are destroyed,
and `accept-loss` goes on from r0s0. Whatever is listed again is dismissed again, and the file is run again, which exits 0. The card is linked,
and each row is sent to `/v1/cards/{card}/purchases/{purchase}/events`.
Expected: none is posted. A lost choice "leaves the exception open until repeated".
Came: about a quarter are posted, and no exception was open.
--control: nothing is lost.
"""

import json
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from _operating import CONTROL, Ledger, need, verdict
from lib import give_up, key

CARD = 4111111111111111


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


def link(number, account):
    if c.card(number, "link", "--account", account).returncode:
        give_up("the link")


def dismiss_all():
    with ThreadPoolExecutor(12) as pool:
        list(pool.map(lambda name: c.cli("resolve", name, "--dismiss", check=True), listed()))


c, purchases = books(shards=2, replace_after_millis=600_000), [key() for _ in range(24)]
open_account(1)
file = Path(c.dir, "day.csv")
file.write_text("card,life_cycle,amount,currency,step,reference\n" + "".join(f"{CARD},{it},1,978,P01,74\n" for it in purchases))
c.run("clear", file)
c.kill("r0s0")
need("the failover", lambda: c.status()["shards"][0].get("witnesses"))
time.sleep(2)
dismiss_all()
if not CONTROL:
    c.procs["spare0"].kill()
    for name in "r1s0", "spare0":
        c.kill(name)
        shutil.rmtree(f"{c.dir}/{name}")
    c.start("r0s0")
    c.start("spare0")
    time.sleep(3)
    need("the loss", lambda: c.cli("recover", "accept-loss", "--shard", 0, "--lose-acknowledged-answers").returncode == 0)
    need("the archive's repair", lambda: c.cli("archive", "--until-now").returncode == 0)
    time.sleep(3)
dismiss_all()
if c.run("clear", file).returncode or listed():
    give_up("an exception is open")
link(CARD, 1)
card = c.call("POST", "/v1/card-lookups", {"number": str(CARD)})["card"]
row = {"step": "P01", "class": "row", "amount": "1", "currency": 978, "digest": "74"}
for purchase in purchases:
    c.call("POST", f"/v1/cards/{card}/purchases/{purchase}/events", row)
verdict(paid(1) == 0, f"{paid(1)} of the 24 dismissed rows were posted")
