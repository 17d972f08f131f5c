"""A row is listed before and after finalizing, and `clear` exits with 0 once one of the two is dismissed as the other's copy (CLEAR-2).

Steps: under 0.3, a final row of 700 without a step is the exception `no_account`. It is listed again after finalizing, and the newer is dismissed.
The account is opened, and the file is run again.
Expected: exit code 1 while the other is open, and a person can still post that.
Came: exit code 0, and nothing is paid.
--older: the older one is dismissed. Needs CLOCKWORK_0_3.
"""

import json
import os
import sys
from pathlib import Path

from _operating import Ledger, need, verdict
from lib import give_up, key


def listed():
    return [it["key"] for it in json.loads(c.cli("exceptions", "--json", check=True).stdout)["exceptions"]]


c, hold = Ledger(os.environ.get("CLOCKWORK_0_3") or give_up("it needs CLOCKWORK_0_3")), key()
Path(c.file).write_text('archive = "archive"\narchiver = "settlement"\n' + c.text)
c.up().start("archive")
need("the archive", lambda: c.cli("exceptions").returncode == 0)
path = Path(c.dir, "day.csv")
path.write_text(f"account,hold,amount\n1,{hold},700\n")
c.run("clear", path)
listed()  # This waits for the archive.
c.kill_all()
c.bin = os.path.abspath(sys.argv[1])
c.up().whole().start("archive")
c.run("upgrade", "--finalize", check=True)
c.run("clear", path)
if len(keys := listed()) != 2:
    give_up("the row is not listed twice")
original, copy = keys[:: -1 if "--older" in sys.argv else 1]
c.run("resolve", copy, "--dismiss", check=True)
c.cli("open", "--account", 1, "--balance", 1000, "--currency", 978, check=True)
codes = [c.run("clear", path).returncode]
# The first choice only tells of the conflict.
for _ in range(2):
    c.run("resolve", original, "--purchase", hold, "--step", "P01")
codes.append(c.run("clear", path).returncode)
paid = 1000 - c.ask(3, 0, 1)[2]
verdict((codes, paid, listed()) == ([1, 0], 700, []), f"`clear` exits with {codes}, and {paid} are paid for 700")
