"""A query over the archive gives a total that lacks one shard's payments, and nothing in its result says so (ARCH-9).

Steps: two shards and an archiver. 20 accounts pay 10 each at one merchant, and are archived. The archiver then loses its route to shard 1's nodes,
which go on serving. Each account pays 10 more. 15 s later the guide's query sums the merchant's takings.

Expected: 400, or a query that fails, as it does after a loss.
Came: a smaller sum. The files have payments from after those that they lack.
--control: the route stays. Needs nft and duckdb.
"""

import re
import subprocess
import time
from pathlib import Path

import duckdb
from _common import *
from lib import log_to

c = Ledger(archive=True, shards=2, **CALM).up(1)
log = log_to(c.dir + "/archive.log")
c.procs["archive"] = subprocess.Popen([c.bin, "archive", "--cluster", c.file, "--file-seconds", "1"], stdout=log, stderr=log, group=5001)
GUIDE = (Path(__file__).resolve().parents[3] / "docs/operating/archive.md").read_text()
QUERY = re.search(r"```sql\n(.*?)```", GUIDE, re.DOTALL)[1].replace("ledger/", f"{c.dir}/").replace("2027-01-01", "2000-01-01")


def taken():
    try:
        return dict(duckdb.sql(QUERY).fetchall()).get("CAFE", 0)
    except duckdb.Error:
        return None


def shop():
    for account in range(1, 21):
        c.ok("POST", f"{account}/authorizations", {"amount": "10", "reference": {"merchant": "CAFE"}})


for account in range(1, 21):
    c.open_in_euros(account)
shop()
need("the first payments were not archived", lambda: taken() == 200)
if not CONTROL:
    hosts = ", ".join(c.address(n, "gateways")[0] for n in ("r0s1", "r1s1"))
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input=f"table ip x {{ chain o {{ type filter hook output priority 0; meta skgid 5001 ip daddr {{ {hosts} }} meta l4proto tcp reject with tcp reset; }}; }}",
    )
    time.sleep(2)
shop()
until(lambda: taken() == 400, 15, 0.5)
total = taken()
c.run("status")
verdict(total == 400 or (total is None and not CONTROL), f"400 were approved over 15 s ago, and the query gives {total}" if total != 400 else "the query gives all 400")
