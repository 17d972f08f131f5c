"""A second loss, long after a recruit has caught up, undoes answered payments that the running witness has (SPARE-5, CHG-7).

Steps: r1s0 is destroyed under a light load. A recruit catches up, and fetches a long feed. Once the shard has dropped it for another spare,
or 25 s after it caught up, 50 payments are approved, and r0s0 is destroyed too. All three spares run throughout.
Expected: the shard goes on by itself with the recruit and the witness, as it does in release 0.3.
Came: it waits for `accept-loss`, which goes on from the dropped recruit's folder without the witness's entries. The 50 payments are undone.
--control: `replace_after_millis` is so long that the recruit is not dropped, and r0s0 is destroyed 3 s into the fetch.
"""

import subprocess
import time

from _operating import CONTROL, Ledger, need, opening, until, verdict
from lib import new_id

ACCOUNT = 7_777_777
c = Ledger(
    spares=3,
    copy_bytes_per_s="256KiB",
    retry_window_millis=1000,
    id_memory="2MiB",
    feed_bytes="64MiB",
    witness_bytes="256MiB",
    replace_after_millis=10_000 if CONTROL else 2000,
).up(0)
c.ask(*opening(ACCOUNT, 1000))
load = ["load", "--cluster", c.file, "--accounts", "100", "--opening-balance", "1000000000000", "--limit", "0", "--gateways", "4", "--threads", "1"]
c.cli(*load, "--rate", 120_000, "--seconds", 10)
c.procs["load"] = subprocess.Popen([c.bin, *load, "--rate", "1000", "--seconds", "300"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
c.kill("r1s0")
need("no recruit caught up", lambda: any('event="caught_up"\n' in c.log(it) for it in c.spares), 60)
until(lambda: c.log("r0s0").count('event="recruited"') > 1, 3 if CONTROL else 25)
time.sleep(0.5)
paid = sum(it[0] == 1 for it in c.settle([(1, new_id(), ACCOUNT, 1) for _ in range(50)]))
c.kill("r0s0")
c.kill("load")
try:
    c.settle([(3, 0, ACCOUNT)], 20)
except TimeoutError:
    c.run("recover", "accept-loss", "--shard", 0, "--lose-acknowledged-answers", check=True)
standing = 1000 - c.ask(3, 0, ACCOUNT)[2]
verdict(standing == paid, f"{standing} of {paid} approved payments stand")
