"""A split or a failover while `resolve` waits for the archive makes it wait a minute, and then blame an archive that has caught up.

Steps: eight exceptions are dismissed, 0.15 s apart. Meanwhile the shard is split, or with --failover one replica is killed.
Expected: each exits 0 once the archive has caught up, which is all that it needs.
Came: those that a change of epoch crossed exit 1 after 60 s, with "the archive is behind the ledger". The others exit 0 in a second.
Cause: `catch_up` in admin/src/exceptions/catch_up.rs reads each lineage once. When the archive has reached a later epoch,
`View::confirm` never finds that in the old lineage. `clear`, `archive expire` and finalizing can call it too.
--control: nothing changes.
"""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from _operating import CONTROL, Ledger, need, verdict
from lib import key

PURCHASE = key()


def books(binary=None, **layout):
    c = Ledger(binary, **layout)
    c.cli("card", "new-key", c.dir + "/card.key", check=True)
    Path(c.file).write_text('archive = "archive"\narchiver = "settlement"\ncard_key = "card.key"\n' + c.text)
    c.up().start("archive")
    need("the archive", lambda: c.cli("exceptions").returncode == 0)
    return c


def clear(column, holder, *options):
    path = Path(c.dir, "day.csv")
    path.write_text(f"{column},life_cycle,amount,currency,step,reference\n{holder},{PURCHASE},700,978,P01,74\n")
    return c.run("clear", path, *options)


def listed():
    return [it["key"] for it in json.loads(c.cli("exceptions", "--json", check=True).stdout)["exceptions"]]


def dismiss(place, name):
    time.sleep(0.15 * place)
    return c.run("resolve", name, "--dismiss").returncode


c = books(spares=3)
for account in range(1, 9):
    clear("account", account)
names = listed()
with ThreadPoolExecutor(8) as pool:
    runs = pool.map(dismiss, range(8), names)
    time.sleep(0.3)
    if "--failover" in sys.argv:
        c.kill("r1s0")
    elif not CONTROL:
        c.run("shard", "split", "--all", check=True)
codes = list(runs)
verdict(not any(codes), f"the commands exit {codes}")
