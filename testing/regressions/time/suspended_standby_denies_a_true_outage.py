"""One standby that slept through an outage stops the restarted shard for five minutes (FAULT-6, FAULT-10). It is new in a7193e8f.

Steps: the replicas and the voters are off for 16 s. The spare, which is no member, is suspended for that time and wakes first.
Expected: the shard resumes by itself, as in release 0.3. Every wall clock is right.
Came: it refuses, as "every monotonic clock contradicts" the wall clocks. `status` points to `recover accept-time`.
Cause: `time_to_count_from` in crates/protocol/src/node/wall_clocks.rs has both new replicas take the standby's count.
This looks just like a false leap during which all others restart, so it may be a cost to record. The journal does not name it.
Control (--control): the spare is not suspended.
"""

import signal
import sys
import time

from lib import give_up
from voters import WithVoters, verdict

c = WithVoters(7000, spares=1, crash_after=400).up(0)
if c.cli("wait", "--seconds", 30).returncode:
    give_up("the cluster is not whole")
c.open(7, 1000)
time.sleep(2)
for name in c.nodes + c.voters:
    c.kill(name)
if "--control" not in sys.argv:
    c.cli("fault", "clock", "spare0", "--monotonic-drift-ppm=-900000", check=True)
    c.sig("spare0", signal.SIGSTOP)
time.sleep(16)
c.sig("spare0", signal.SIGCONT)
c.cli("fault", "clock", "spare0", "--monotonic-drift-ppm=0", check=True)
time.sleep(2)
for name in c.nodes + c.voters:
    c.start(name)
answer = c.pay("r0s0", 7, 1, seconds=15)
verdict(not answer, f"after the outage a payment gets {answer}")
