"""LIM-11 and FAULT-6: a node fits a machine that `init` and its own check accept, and overload ends in refusals.

`init` sizes the cluster for machines of one core and 512 MiB. Each replica runs on one core. One gateway sends payments as
fast as it can for 20 s. No replica's resident memory may pass the machine's, where the kernel would kill it. The script only
measures that, and sets no limit. `--control` sends the planned peak.
"""

import re
import time
from pathlib import Path

from _stress import (
    AUTHORIZE,
    Load,
    flood,
    on_cores,
    outcomes_of,
    sized_by_init,
)
from small_ledger import CALM, CONTROL, Ledger, say, verdict

MACHINE_MIB, PEAK = 512, 40_000
demand = f"--accounts 100000 --rate {PEAK} --cores 1 --memory {MACHINE_MIB}MiB --disk 32GiB"
sizes = sized_by_init(demand, "account_memory", "id_memory", "frame_bytes")
c = Ledger(**sizes, log_bytes="256MiB", feed_bytes="128MiB", touch_id_memory="true", **CALM)
for n in c.voters + c.nodes + c.spares:
    with on_cores({"r0s0": 0, "r1s0": 1}.get(n, 2)):
        c.start(n)
c.whole()
with on_cores(2, 3):
    Load(c, 100, 1, accounts=100_000, gateways=2).report()
    flooder = flood(c, "gateway", c.nodes, AUTHORIZE, connections=4, seconds=20, accounts=range(1, 100_001), rate=PEAK if CONTROL else None)
say("the payments:", outcomes_of(flooder))
time.sleep(3)
most = {n: int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{c.procs[n].pid}/status").read_text())[1]) >> 10 for n in c.nodes}
verdict(
    max(most.values()) <= MACHINE_MIB, f"on machines of {MACHINE_MIB} MiB the replicas took {most} MiB, and after the flood still {[c.rss(n) for n in c.nodes]}"
)
