"""PROC-4: nodes of one process drain together, and "all serve on while a shard cannot spare one". FAULT-3 follows from that.

r1s0 and r1s1 share a process. The spare has taken the place of r1s0, which is therefore a spare. r0s0 dies, and r1s0 stands in as the
witness of shard 0. The process gets SIGTERM, and cannot end, as shard 0 needs r1s0. So r1s1 must serve on, and shard 1 must outlast
the death of r0s1. --control sends no SIGTERM.
"""

import time

from _shared_processes import InMemory
from lib import give_up
from small_ledger import CONTROL, need, verdict

ACCOUNTS = range(1, 21)
c = InMemory([1, 4, 2, 2], [3], 2, [11, 12, 13], shared=True, witness_bytes="128MiB", crash_after=200).up()
for account in ACCOUNTS:
    c.open(account, 1000)
if c.run("drain", "r1s0", "--hand-over").returncode:
    give_up("the spare did not take over")
c.off(2)
c.boot(2)
c.whole(40)
c.kill("r0s0")
need("r1s0 did not stand in", lambda: sorted(c.shard(0)["members"]) == ["r1s0", "spare0"], 20)
if not CONTROL:
    c.proc("r1s0").terminate()
time.sleep(10)
if not c.runs("r1s1"):
    give_up("the process has ended")
members = c.shard(1)["members"]
c.kill("r0s1")
stopped = next((account for account in ACCOUNTS if not c.pay(account, 1, seconds=20)), None)
print(c.cli("status").stdout)
verdict(
    "r1s1" in members and not stopped,
    f"10 s on, shard 1 had the members {members}, and after one crash it {'decided nothing for 20 s' if stopped else 'served on'}",
)
