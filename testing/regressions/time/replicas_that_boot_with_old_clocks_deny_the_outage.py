"""Replicas that boot with their clocks behind refuse for five minutes, even once those are right (FAULT-6, FAULT-10). Release 0.3 serves.

protocol.md, Rule 5: "A clock that is behind the last committed ledger time is known to be wrong, and has no say."

Steps: everything loses power for 15 s. Both replicas' hosts boot an hour behind, and their time service corrects that 6 s later.
The spare's clock and the three voters' are right throughout.

Expected: the shard serves, at the latest when all clocks are right.
Came: it refuses, as "every monotonic clock contradicts" the length of the outage.

Cause: `time_seen_to_pass` (node/wall_clocks.rs) begins its count as soon as `most <= leap_limit`, which a time that is known to be
wrong satisfies before any right clock has been heard. The count then starts from the last entry, and the outage looks like a leap.

Control (--control): all hosts boot with right clocks. Needs libfaketime.
"""

import sys
import time
from pathlib import Path

from lib import give_up
from voters import WithVoters, verdict

c = WithVoters(7000, spares=1, crash_after=400)
c.give_false_clock(c.nodes)
c.up(0)
if c.cli("wait", "--seconds", 30).returncode:
    give_up("the cluster is not whole")
c.open(7, 1000)
for name in c.procs:
    c.procs[name].kill()
time.sleep(15)
if "--control" not in sys.argv:
    Path(c.dir + "/offset").write_text("-3600\n")
for name in list(c.procs):
    c.start(name)
time.sleep(6)
c.set_clock(0)
time.sleep(2)
answer = c.pay("r0s0", 7, 1, seconds=20)
verdict(not answer, f"with right clocks a payment gets {answer}; {c.cli('status').stdout.strip().splitlines()[-1]}")
