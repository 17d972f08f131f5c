"""A dismissal that release 0.3 has let expire from the archive does not bind an edge after the upgrade (CLEAR-9).

Steps, under 0.3: a row of 700 is the exception `no_account`, is dismissed, and expires. The cluster is upgraded and finalized.
The account is opened, and the row is sent over HTTP.
Expected: `resolved`.
Came: `ok`, and 700 are debited.
--control: nothing expires. Needs CLOCKWORK_0_3.
"""

import json
import os
import sys
import time
from pathlib import Path

from _operating import CONTROL, Ledger, need, verdict
from lib import give_up, key

c, purchase = Ledger(os.environ.get("CLOCKWORK_0_3") or give_up("it needs CLOCKWORK_0_3")), key()
Path(c.file).write_text('archive = "archive"\narchiver = "settlement"\n' + c.text)
c.up().start("archive")
need("the archive", lambda: c.cli("exceptions").returncode == 0)
path = Path(c.dir, "day.csv")
path.write_text(f"account,life_cycle,amount,currency,step,reference\n1,{purchase},700,978,P01,74\n")
c.run("clear", path)
[listed] = json.loads(c.cli("exceptions", "--json", check=True).stdout)["exceptions"]
c.run("resolve", listed["key"], "--dismiss", check=True)
if not CONTROL:
    time.sleep(1.1)
    now = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    c.cli("exceptions", check=True)  # This waits for the archive.
    c.run("archive", "expire", "--before", now, check=True)
c.kill_all()
c.bin = os.path.abspath(sys.argv[1])
c.up().whole().start("archive")
c.run("upgrade", "--finalize", check=True)
c.cli("open", "--account", 1, "--balance", 1000, "--currency", 978, check=True)
row = {"step": "P01", "class": "row", "amount": "700", "currency": 978, "digest": "74"}
outcome = c.call("POST", f"1/purchases/{purchase}/events", row)["outcome"]
verdict(outcome == "resolved", f"the dismissed row got `{outcome}`")
