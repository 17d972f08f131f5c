"""A drain of a shared process stays half done, with one sound node out of its shard, if another's standby is heard but cannot get ready (PROC-4, CHG-2).

Steps: r0s0 and r0s1 share a process. What r0s1 sends to the only spare is lost, and nothing else. Run `drain r0s1`.
Expected: "While a shard cannot spare one of them, all go on serving", or else the drain succeeds and r0s0 comes back.
--control: no packets are lost.
"""

import time

from _shared_processes import Units
from lib import until
from machines import CONTROL, verdict

w = Units([1, 1, 2, 2], spares=[3], voters=[1, 2, 3], crash_after=400).up_with([("r0", 1), ("r1", 2)])
w.accounts()
if not CONTROL:
    w.cut([(1, 3)], "udp sport " + w.tables["r0s1"]["frames"].split(":")[1])
time.sleep(1)
run = w.run("drain", "r0s1", "--seconds", 10)
is_member = until(lambda: "r0s0" in w.shard(0)["members"], 15, 0.5)
verdict(not is_member, f"the drain exited with {run.returncode}. Later the states are {w.states()}, and shard 0 has the members {w.shard(0)['members']}")
