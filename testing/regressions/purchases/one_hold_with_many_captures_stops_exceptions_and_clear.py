"""One hold with a few hundred captures and their rows stops `exceptions`, `resolve` and `clear` for everybody, for good (CLEAR-7, CLEAR-2, LIM-4).

  1. A toll road's hold has 500 small captures. Nothing limits their number.
  2. Its file has a row for each, and a row for an account that does not exist. They become exceptions, `record_full` and `no_account`.
  3. An operator lists the exceptions, and dismisses the one that has nothing to do with that hold.
  4. Once the ledger has forgotten the hold, the file is run again with one more row, of another account's old purchase.

Expected: 501 exceptions are listed, the one is dismissed, and the new row is posted.
Came: every command fails with "the archive has too many changes of this account and request to look at; see whether somebody has forged them".
No exception of any account can be listed or resolved from then on, not even these. The new row is not posted.
--control: the hold has 100 captures and rows.
"""

import csv
import time
from pathlib import Path

from _common import *
from lib import give_up, key

c, count = Books(retry_window_millis=10_000, enforce_retry_window="true"), 100 if CONTROL else 500
c.open(1)
c.open(2)
hold, began = c.hold(1, 90_000), time.time()
answers = c.call(
    "POST", "/v1/batch", {"requests": [{"kind": "capture", "account": "1", "id": key(), "hold": hold, "amount": "150"} for _ in range(count)]}
)["answers"]
if {it["outcome"] for it in answers} != {"ok"}:
    give_up("the captures")
path, other = c.dir + "/tolls.csv", key()
tolls = "".join(f"1,{hold},,150,978,partial,P{1 + n % 99:02},{1 + n}\n" for n in range(count))
text = f"account,hold,life_cycle,amount,currency,type,step,reference\n{tolls}9,,{key()},700,978,purchase,P01,74\n"
Path(path).write_text(text)
c.cli("clear", path)
rows = list(csv.DictReader(Path(path + ".report").read_text().splitlines()))
if len(rows) != count + 1 or rows[-1]["result"] != "no_account":
    give_up("the first run")

runs = {"exceptions": c.cli("exceptions"), "resolve": c.cli("resolve", rows[-1]["exception"], "--dismiss")}
time.sleep(max(0, began + 13 - time.time()))
Path(path).write_text(text + f"2,,{other},300,978,purchase,P01,74\n")
runs["clear"] = c.cli("clear", path)
for name, run in runs.items():
    print(f"{name}: exit {run.returncode}, {run.stderr.splitlines()[-1:]}")
verdict(
    runs["exceptions"].returncode == runs["resolve"].returncode == 0 and c.paid(2) == 300,
    f"exceptions exited {runs['exceptions'].returncode}, resolve {runs['resolve'].returncode}, and clear posted {c.paid(2)} of another account's 300",
)
