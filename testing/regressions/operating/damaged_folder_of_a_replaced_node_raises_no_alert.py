"""A node that finds its folder damaged at a start counts no corruption if a spare has its place by then, as after most reboots (STAT-6).

Steps: r1s0 is away for longer than `replace_after_millis`. A byte of its manifest flips, and it is started. It logs the damage, and stands by on that disk.
Expected: `clockwork_corruption_found_total` grows, for ClockworkCorruptionFound, as a887cd1f means it to.
Came: it is 0 again within 0.1 s, before any scrape.
Cause: crates/server/src/monitor/metrics.rs:398 sums the counters of the members that the process has now, so the count goes with the replica.
Release 0.3 counts nothing at a start.
--control: it is back before it is replaced.
"""

import os
import re
import time

from _operating import CONTROL, Ledger, need, opening, verdict

c = Ledger(replace_after_millis=600_000 if CONTROL else 3000).up(edges=0).whole()
c.ask(*opening(1, 1000))
c.kill("r1s0")
CONTROL or need("it was not replaced", lambda: c.ready("spare0"), 60)
time.sleep(2)
file = os.open(c.dir + "/r1s0/manifest", os.O_RDWR | os.O_SYNC)
os.pwrite(file, bytes([os.pread(file, 1, 30)[0] ^ 255]), 30)
c.start("r1s0")
line = need("nothing was found", lambda: re.search(r".*damaged.*", c.log("r1s0")), 60)[0]
c.whole()
time.sleep(1)
count = int(re.search(r"(?m)^clockwork_corruption_found_total (\d+)", c.get("r1s0", "/metrics")[1])[1])
verdict(count > 0, f"corruption_found_total is {count} after: {line[28:]}")
