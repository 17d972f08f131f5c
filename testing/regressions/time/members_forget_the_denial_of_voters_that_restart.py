"""Members that deny a leap on the voters' word follow it once two voters have restarted in turn (CORE-14, FAULT-2, FAULT-6).

Steps: 900 of 1,000 are held for seven days. Every wall clock leaps eight days ahead, and the replicas and the spare restart. They refuse
requests, as the voters deny the leap. Then two of the three voters restart, one after the other.
Expected: the members go on refusing, and serve once the clocks are right.
Came: the held money is spent, and with right clocks the shard decides nothing.
--control: no voter restarts. Needs libfaketime.
"""

import sys
import time

from lib import give_up, new_id
from voters import DAY, WithVoters, verdict


def spends_held_money():
    payment = c.pay("r0s0", 7, 1000, new_id(int((time.time() + 8 * DAY) * 1000)), seconds=8)
    return bool(payment) and payment[0] == "ok"


c = WithVoters(7000, crash_after=400, spares=1)
c.give_false_clock(c.nodes + c.spares + c.voters)
c.up(0)
if c.cli("wait", "--seconds", 30).returncode:
    give_up("the cluster is not whole")
c.open(7, 1000)
c.hold_for_a_week(7, 900)
c.set_clock(8 * DAY)
time.sleep(3)
for name in c.nodes + c.spares:
    c.kill(name)
for name in c.nodes + c.spares:
    c.start(name)
if spends_held_money():
    give_up("the leap was followed before any voter restarted")
for name in [] if "--control" in sys.argv else c.voters[:2]:
    c.kill(name)
    c.start(name)
    if not c.voters_serve(20):
        give_up("the voters do not serve")
is_spent = spends_held_money()
c.set_clock(0)
time.sleep(3)
credit = c.ask("r0s0", 2, new_id(), 7, 1, seconds=15)
verdict(is_spent or not credit, f"the held money was spent: {is_spent}; with the clocks right, a credit got {credit and credit[0]}")
