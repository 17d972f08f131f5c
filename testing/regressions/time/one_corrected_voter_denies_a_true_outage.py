"""One voter whose clock was set right keeps a cold start refusing while another voter is down (FAULT-3, FAULT-10, VOTE-3). Release 0.3 serves.

Steps: everything is down for 25 s. The voters start, and one's clock is 25 s behind for 3 s, as on a host that boots with its last saved time.
Another voter dies. The replicas and the spare then start. Every clock is right by now, and all others always were.
Expected: the shard serves. The journal rejects "letting one voter deny".
Came: it refuses for minutes, as "every monotonic clock contradicts" the outage.
Cause: `denial_of_voters` (clock/denial.rs) takes half of the voters that are heard, which one of two is.
--control: that voter boots with a right clock. Needs libfaketime.
"""

import sys
import time
from pathlib import Path

from lib import give_up
from voters import WithVoters, verdict

c = WithVoters(7000, spares=1, crash_after=400)
c.give_false_clock(["arbiter0"])
c.up(0)
if c.cli("wait", "--seconds", 30).returncode:
    give_up("the cluster is not whole")
c.open(7, 1000)
for name in c.procs:
    c.kill(name)
time.sleep(25)
if "--control" not in sys.argv:
    Path(c.dir, "offset").write_text("-25\n")
for name in c.voters:
    c.start(name)
time.sleep(3)
if not c.voters_serve(20):
    give_up("the voters do not serve")
c.set_clock(0)
time.sleep(2)
c.kill("arbiter2")
for name in c.nodes + c.spares:
    c.start(name)
answer = c.pay("r0s0", 7, 1, seconds=25)
verdict(not answer, f"with right clocks a payment gets {answer}; {c.cli('status').stdout.strip().splitlines()[-1]}")
