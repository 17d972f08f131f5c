"""After step 4 of the runbook's "A replay differs", the replica that starts blank stops with that same error at every start (FAULT-6, STAT-6).

Steps: one bit flips in r0s0 while it serves alone, and r1s0 then stops with "the replay differs". The operator moves the folder of r0s0 aside, and
starts r1s0 with `--trust-replay-through` and r0s0 blank, both at once. r0s0 is started again whenever it ends, as its unit does.
Expected: "all are `serving`".
Came: r0s0 copies the checkpoint from before that slot, as r1s0 has yet to write its next. That folder never starts, so the shard stays a replica short.
Control: r0s0 starts once r1s0 has that checkpoint. The script needs the right to write to the memory of its own child.
"""

import os
import re
import time

from _operating import CONTROL, Ledger, need, opening, until, verdict
from lib import new_id
from memory import flip

BALANCE, BIT = 0x2A5B6C7, 1 << 26


def serves():
    time.sleep(1)
    if c.procs["r0s0"].poll() is not None:
        c.start("r0s0")
    return c.ready("r0s0")


c = Ledger(witness_bytes="256MiB", checkpoint_bytes_per_s="1MiB", replace_after_millis=600_000).up(edges=0).whole()
c.settle([opening(account, 1000) for account in (1, 2)])
for _ in range(30):
    c.settle([(2, new_id(), 2, 1) for _ in range(2000)])
c.ask(2, new_id(), 1, BALANCE - 1000)
time.sleep(0.5)
c.kill("r1s0")
c.ask(1, new_id(), 2, 1)
flip(c.procs["r0s0"].pid, BALANCE, BALANCE | BIT)
c.ask(1, new_id(), 1, 5)
c.start("r1s0")
slot = need("r1s0 did not stop", lambda: re.search(r"the replay differs.*?slot (\d+)", c.log("r1s0")))[1]
c.kill("r1s0")
c.kill("r0s0")
os.rename(f"{c.dir}/r0s0", f"{c.dir}/r0s0.diverged")
c.start("r1s0", "--trust-replay-through", slot)
if CONTROL:
    need("no checkpoint", lambda: any(int(it) >= int(slot) for it in re.findall(r"checkpoint at slot (\d+)", c.log("r1s0"))))
c.start("r0s0")
verdict(until(serves, 40), f"r0s0 has stopped {c.log('r0s0').count('the replay differs')} times, and serves: {c.ready('r0s0')}")
