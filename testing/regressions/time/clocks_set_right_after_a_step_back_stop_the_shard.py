"""Clocks that are set right after a short step back stop the shard for five minutes (FAULT-6). Release 0.3 serves at once.

protocol.md, Rule 5: a leap waits only "while no monotonic clock that is heard has seen that time pass". Here every one has.

Steps: a bad time server puts every wall clock 20 s back, and right again 14 s later. No process restarts or pauses.

Expected: the shard serves once the clocks are right.
Came: it refuses, and `status` says that "every monotonic clock contradicts them; set the wrong ones right".

Cause: `Elapsed::hear` (clock/elapsed.rs) stores its count capped by the wall clock, unless that is over 10 s behind the steady time.
The steady time stands still meanwhile, so the wrong clocks come within 10 s of it, and all the time that was seen is forgotten.

Control (--control): the clocks are right again after 5 s. Needs libfaketime.
"""

import os
import sys
import time
from pathlib import Path

from lib import give_up
from voters import WithVoters, verdict

c = WithVoters(7000, spares=1, crash_after=400)
c.give_false_clock(c.nodes + c.spares + c.voters)
c.up(0)
if c.cli("wait", "--seconds", 30).returncode:
    give_up("the cluster is not whole")
c.open(7, 1000)
Path(c.dir + "/back").write_text("-20\n")
os.rename(c.dir + "/back", c.dir + "/offset")
time.sleep(5 if "--control" in sys.argv else 14)
c.set_clock(0)
time.sleep(2)
answer = c.pay("r0s0", 7, 1, seconds=25)
verdict(not answer, f"with right clocks a payment gets {answer}; {c.cli('status').stdout.strip().splitlines()[-1]}")
