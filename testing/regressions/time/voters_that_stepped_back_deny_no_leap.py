"""After a short step back of their clocks, voters deny no leap, although all of them run through it (CORE-14, FAULT-2, FAULT-6).

Steps: 900 of 1,000 are held for seven days. Every wall clock is a day behind for 3 s, and is set right. The shard serves. Then the clocks
leap eight days ahead, and the replicas and the spare restart. No voter ever restarts.
Expected: the voters deny that leap, as in `members_that_start_during_a_leap_follow_it.py`.
Came: the held money is spent, and with right clocks the shard decides nothing.
--control: the clocks do not step back. Needs libfaketime.
"""

import sys
import time
from pathlib import Path

from lib import give_up, new_id
from voters import DAY, WithVoters, verdict


def set_clocks(seconds):
    Path(c.dir, "offset.new").write_text(f"{seconds:+}\n")
    Path(c.dir, "offset.new").rename(Path(c.dir, "offset"))
    time.sleep(3)


c = WithVoters(7000, crash_after=400, spares=1)
c.give_false_clock(c.nodes + c.spares + c.voters)
c.up(0)
if c.cli("wait", "--seconds", 30).returncode:
    give_up("the cluster is not whole")
c.open(7, 1000)
c.hold_for_a_week(7, 900)
set_clocks(0 if "--control" in sys.argv else -DAY)
set_clocks(0)
time.sleep(3)
if (c.pay("r0s0", 7, 1000, seconds=15) or [None])[0] != "insufficient_funds":
    give_up("the shard does not serve after the step back")
set_clocks(8 * DAY)
for name in c.nodes + c.spares:
    c.kill(name)
for name in c.nodes + c.spares:
    c.start(name)
payment = c.pay("r0s0", 7, 1000, new_id(int((time.time() + 8 * DAY) * 1000)), seconds=12)
set_clocks(0)
credit = c.ask("r0s0", 2, new_id(), 7, 1, seconds=10)
verdict(
    (payment and payment[0] == "ok") or not credit,
    f"a payment of the held money got {payment and payment[0]}; with the clocks right, a credit got {credit and credit[0]}",
)
