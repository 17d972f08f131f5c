"""A replica whose ledger cannot keep up must make way for a witness, as its peer can carry the load alone.

Promise SPARE-7: a replica that keeps holding up its shard makes way for a witness (docs/operating/spares.md).
Steps: one shard carries 375,000 requests a second. After 4 s, the ledger thread of r1s0 gets only a small part of a core.
Its other threads, r0s0 and the spare stay as they were. With --control, r1s0 is killed instead, which shows that r0s0 carries the load.
Expected: from 6 s after that, nothing is refused or unknown. It needs four idle cores.
"""

import os
import subprocess
import sys
import time

from _busy_shard import RATE, BusyShard, misses
from lib import give_up
from small_ledger import CONTROL, verdict

BEFORE, ALLOWED, AFTER = 4, 6, 10

c = BusyShard(spares=1).up(0)
c.start_load(BEFORE + ALLOWED + AFTER)
time.sleep(BEFORE)
if sorted(c.status()["shards"][0]["members"]) != ["r0s0", "r1s0"]:
    give_up("the machine is too busy, and a replica is away already")
core = {max(os.sched_getaffinity(0))}
c.procs["hog"] = subprocess.Popen([sys.executable, "-c", "while True: pass"])
os.setpriority(os.PRIO_PROCESS, c.procs["hog"].pid, os.nice(0) + 4)
os.sched_setaffinity(c.procs["hog"].pid, core)
if CONTROL:
    c.kill("r1s0")
else:
    for thread in c.threads("r1s0", "ledger") or give_up("r1s0 has no ledger thread"):
        os.sched_setaffinity(thread, core)
        os.setpriority(os.PRIO_PROCESS, thread, 17)
time.sleep(ALLOWED + AFTER - 2)
members = c.status()["shards"][0]["members"]
lag = 0 if CONTROL else c.metric("r1s0", "durable_slot") - c.metric("r1s0", "applied_slot")
c.kill("hog")
seconds = c.await_load()
if misses(seconds[: BEFORE - 1]):
    give_up("the machine is too busy")
missed = misses(seconds[BEFORE + ALLOWED :])
if not missed and "r1s0" in members and not CONTROL and max(it["p50_ms"] for it in seconds[BEFORE + 1 : -3]) < 100:
    give_up("the ledger kept up")
verdict(
    not missed,
    f"{missed} of {RATE * AFTER} requests were refused or unknown from {ALLOWED} s on;"
    f" the members were {members}, and the ledger of r1s0 was {lag:.0f} slots behind its log",
)
