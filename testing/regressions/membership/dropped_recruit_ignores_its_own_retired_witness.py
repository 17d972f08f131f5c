"""`accept-loss` undoes approved payments that the last replica's own process has, as a retired witness (CHG-7, SPARE-5).

Steps: r1s0 is destroyed under a light load. The witness is recruited, catches up, and fetches a long feed. Its process crashes, so another
spare stands in and another is recruited. 50 payments are approved, and r0s0 is destroyed. The crashed process starts again, and its retired
witness fetches the rest of the log. All three spares run and hear each other.
Expected: the dropped recruit catches up from the witnesses, so the accepted loss costs no answer.
Came: the new witness's stretch begins a few slots after the recruit's log ends, and the recruit does not ask a retired witness.
`accept-loss` does not wait, and undoes all that was answered since the crash.
--control: the recruit does not crash.
"""

import re
import subprocess

from _operating import CONTROL, Ledger, need, opening, verdict
from lib import new_id, reach

ACCOUNT = 7_777_777
c = Ledger(
    spares=3,
    copy_bytes_per_s="256KiB",
    retry_window_millis=1000,
    id_memory="2MiB",
    feed_bytes="64MiB",
    witness_bytes="256MiB",
    replace_after_millis=2000,
)
points = c.points(*c.spares)
c.up(0)
c.ask(*opening(ACCOUNT, 1000))
load = ["load", "--cluster", c.file, "--accounts", "100", "--opening-balance", "1000000000000", "--limit", "0", "--gateways", "4", "--threads", "1"]
c.cli(*load, "--rate", 120_000, "--seconds", 10)
c.procs["load"] = subprocess.Popen([c.bin, *load, "--rate", "1000", "--seconds", "300"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
fetch = points.trap_fetched_feed()
c.kill("r1s0")
recruit = need("no recruit caught up", lambda: [it for it in c.spares if 'event="caught_up"\n' in c.log(it)], 60)[0]
reach(fetch)
if not CONTROL:
    c.kill(recruit)
    need("no other spare was recruited", lambda: c.log("r0s0").count('event="recruited"') > 1, 60)
fetch.release()
paid = sum(it[0] == 1 for it in c.settle([(1, new_id(), ACCOUNT, 1) for _ in range(50)]))
c.kill("r0s0")
c.kill("load")
if not CONTROL:
    c.start(recruit)
try:
    c.settle([(3, 0, ACCOUNT)], 15)
except TimeoutError:
    print("stretches began after", {it: re.findall(r"with the log after slot (\d+)", c.log(it)) for it in c.spares})
    print(c.cli("recover", "accept-loss", "--shard", 0, "--lose-acknowledged-answers", check=True).stdout)
standing = 1000 - c.ask(3, 0, ACCOUNT)[2]
verdict(standing == paid, f"{standing} of {paid} approved payments stand")
