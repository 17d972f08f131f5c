"""A row that was the exception `may_be_captured` is posted by `resolve --new`, and again under its own ID (CLEAR-1, CLEAR-9, ISO-1).

A plain hold of 100 has two shipments: 40, which the gateway has captured, and 55, which it has not.
  1. The row of 55 (P02, partial) comes first, and is the exception `may_be_captured`.
  2. The capture's own final row of 40 comes, and is `posted_before`. The cause of the exception has now passed.
  3. An operator gives `resolve KEY --new`, which is accepted and posts 55.
  4. The row reaches the ledger once more:
     account 1: another operator had begun to run its file again, as clearing.md says to, and that run reaches the row after step 3;
     account 2: the connector that sent it over HTTP repeats it.

Expected: each account pays 95.
Came: each pays 150. `clear` and `resolve` exit 0, and no exception is open.
--control: step 3 is left out.
"""

import subprocess
import time
from pathlib import Path

from _common import *
from lib import give_up, key

c = Books()
HEADER = "account,hold,amount,type,step,reference\n"
for account in 1, 2, 3:
    c.open(account)
holds = {account: c.hold(account, 100) for account in (1, 2)}
for account, hold in holds.items():
    c.ok("POST", f"{account}/holds/{hold}/captures", {"amount": "40"})
line = f"1,{holds[1]},55,partial,P02,7402\n"
send = lambda: c.call(
    "POST", f"2/purchases/{holds[2]}/events", {"step": "P02", "class": "row", "amount": "55", "currency": 978, "keep_hold": True, "digest": "7402"}
)["outcome"]
if c.clear(HEADER + line)[1] + [send()] != ["may_be_captured"] * 2:
    give_up("the rows are no exceptions")
if c.clear(HEADER + "".join(f"{account},{hold},40,purchase,P01,7401\n" for account, hold in holds.items()))[0]:
    give_up("the final rows")

# The row is the last of its file, which takes some seconds.
path = c.dir + "/monday.csv"
Path(path).write_text("life_cycle,currency," + HEADER + "".join(f"{key()},978,3,,1,purchase,P01,{n + 1}\n" for n in range(4000)) + ",," + line)
run = c.procs["clear"] = subprocess.Popen([c.bin, "clear", path, "--rate", "500", "--cluster", c.file], stdout=subprocess.DEVNULL)
for _ in range(200):
    if c.paid(3):
        break
    time.sleep(0.05)
codes = [] if CONTROL else [c.resolve(it["key"], "--new") for it in c.exceptions()]
if run.poll() is not None:
    give_up("the run has ended too soon")
code, answer = run.wait(60), send()
paid = [c.paid(1), c.paid(2)]
verdict(
    paid == [95, 95],
    f"rows of 40 and 55 took {paid}; resolve exited {codes}, clear {code}, the repeat got {answer}, and {len(c.exceptions())} exceptions are open",
)
