"""Members that all start during a short leap of every wall clock follow it, although the voters ran on (FAULT-2, FAULT-6, CORE-14).

Steps: 900 of 1,000 are held for seven days. Every wall clock is eight days ahead for some seconds, in which both replicas and the spare are killed
and started. A gateway with the same clock asks for 1,000.
Expected: the hold keeps its money, and the shard serves once the clocks are right.
Came: the payment is approved, and with right clocks the shard decides nothing.
Cause: a node that hears no peer from before the leap begins its count of elapsed time at the leapt time.
--control: nobody restarts. Needs libfaketime.
"""

import sys
import time

from lib import give_up, new_id
from voters import DAY, WithVoters, verdict

c = WithVoters(7000, crash_after=400, spares=1)
c.give_false_clock(c.nodes + c.spares + c.voters)
c.up(0)
if c.cli("wait", "--seconds", 30).returncode:
    give_up("the cluster is not whole")
c.open(7, 1000)
c.hold_for_a_week(7, 900)
time.sleep(2)
c.set_clock(8 * DAY)
time.sleep(3)
restarted = [] if "--control" in sys.argv else c.nodes + c.spares
for name in restarted:
    c.kill(name)
for name in restarted:
    c.start(name)
payment = c.pay("r0s0", 7, 1000, new_id(int((time.time() + 8 * DAY) * 1000)), seconds=12)
c.set_clock(0)
time.sleep(3)
credit = c.ask("r0s0", 2, new_id(), 7, 1, seconds=15)
verdict(
    (payment and payment[0] == "ok") or not credit,
    f"a payment of the held money got {payment and payment[0]}; with the clocks right, a credit got {credit and credit[0]}",
)
