"""Standbys that follow a starved replica must not fetch its log several times over.

Promise: no numbered one. It is what journal/bugs/standbys-swamp-their-caller.md set out to fix, and its refusals break SPARE-2.
Steps: r1s0 is killed, and r0s0 goes on with a witness at 375,000 requests a second. Two pauses make the path between them poor, so
the three other spares are called and follow the log. Then r0s0 and the witness are each stopped for 6 to 22 ms, again and again, as
on starved hosts. --control leaves out those short stops.
Expected: r0s0 sends the three standbys at most 1.25 times its log each. It needs four idle cores, as busy ones starve the control too.
"""

import random
import re
import signal
import subprocess
import threading
import time

from _busy_shard import BusyShard, misses
from lib import give_up
from small_ledger import CONTROL, verdict

SECONDS, STANDBYS, MOST = 10, 3, 1.25

c = BusyShard(spares=STANDBYS + 1).up(0)
host, port = c.address("r0s0", "transfer")
rules = f"table ip sent {{\nchain o {{\ntype filter hook output priority 0;\nip saddr {host} tcp sport {port} counter\n}}\n}}\n"
subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def sent_and_logged():
    table = subprocess.run(["nft", "list", "table", "ip", "sent"], capture_output=True, text=True, check=True).stdout
    return int(re.search(r"bytes (\d+)", table)[1]), c.metric("r0s0", "logged_bytes_total")


def pause(name, stopped_ms, running_ms):
    c.sig(name, signal.SIGSTOP)
    time.sleep(stopped_ms / 1e3)
    c.sig(name, signal.SIGCONT)
    time.sleep(running_ms / 1e3)


def starve(name, stopped_ms, until):
    while time.monotonic() < until:
        pause(name, stopped_ms * random.uniform(0.5, 1.5), 8 * random.uniform(0.5, 1.5))


c.fail_over("r1s0")
c.start_load(SECONDS + 5)
time.sleep(2)
pause("r0s0", 100, 400)
pause("r0s0", 100, 400)
witness = (c.status()["shards"][0]["witnesses"] or give_up("the shard has no witness"))[0]
before, until = sent_and_logged(), time.monotonic() + SECONDS
for name, stopped_ms in () if CONTROL else (("r0s0", 12), (witness, 15)):
    threading.Thread(target=starve, args=(name, stopped_ms, until)).start()
time.sleep(SECONDS + 0.1)
sent, logged = (after - first for after, first in zip(sent_and_logged(), before, strict=True))
missed = misses(c.await_load())
if logged < SECONDS * 6e6:
    give_up("the machine is too busy to carry half of the load")
if CONTROL and missed:
    give_up("the machine is so busy that it starves the control")
times = sent / logged / STANDBYS
if times < 0.5 and not CONTROL:
    give_up("the standbys did not follow r0s0")
verdict(
    times <= MOST,
    f"r0s0 logged {logged / 1e6:.0f} MB and sent its standbys {sent / 1e6:.0f} MB,"
    f" which is {times:.2f} times the log for each; {missed} requests were refused or unknown",
)
