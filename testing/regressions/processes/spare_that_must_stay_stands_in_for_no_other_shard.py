"""FAULT-3 and CHG-2: two replicas serve through one crash while min_copies machines and a quorum remain, and a node that cannot go
"stays and serves".

Two shards have their replicas on four machines, and share one spare. r1s0 dies, so the spare is the witness of shard 0. The spare gets
SIGTERM, and stays for shard 0. Then r1s1 dies, which is the first failure of shard 1. The spare still runs, so shard 1 must serve.
--control sends no SIGTERM.
"""

import time

from _shared_processes import InMemory
from lib import give_up
from small_ledger import CONTROL, need, verdict

ACCOUNTS = range(1, 21)
c = InMemory([1, 2, 3, 4], [5], 2, [11, 12, 13], witness_bytes="128MiB", crash_after=200).up()
for account in ACCOUNTS:
    c.open(account, 1000)
c.kill("r1s0")
need("the spare did not stand in", lambda: "spare0" in c.shard(0)["members"], 20)
if not CONTROL:
    c.proc("spare0").terminate()
time.sleep(3)
if not c.runs("spare0") or "r1s1" not in c.shard(1)["members"]:
    give_up("the spare has gone, or shard 1 is not whole")
c.kill("r1s1")
stopped = next((account for account in ACCOUNTS if not c.pay(account, 1, seconds=25, via=["r0s0", "r0s1"])), None)
print(c.cli("status").stdout)
if not c.runs("spare0"):
    give_up("the spare has gone")
verdict(not stopped, "shard 1 decided nothing for 25 s after one crash, beside a spare that runs" if stopped else "both shards serve")
