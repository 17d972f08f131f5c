"""Voters that once started with their clocks ahead deny no later leap, although they run through it (CORE-14, FAULT-2, FAULT-6).

Steps: 900 of 1,000 are held for seven days. Every wall clock is eight days ahead for some seconds, in which two of the three voters restart. The clocks
are set right, and the shard serves. Later they leap again. Now the replicas and the spare restart, while all voters run on.
Expected: the voters deny that leap, as in `members_that_start_during_a_leap_follow_it.py`.
Came: the held money is spent, and with right clocks the shard decides nothing.
Cause: a voter's count begins at its wall clock and never goes back with it (`TimeCount::advance`), so it stays eight days ahead for that voter's life.
--control: the voters restart before the first leap. Needs libfaketime.
"""

import sys
import time

from lib import give_up, new_id
from voters import DAY, WithVoters, verdict


def restart(names):
    for name in names:
        c.kill(name)
    for name in names:
        c.start(name)


def restart_two_voters():
    for name in c.voters[:2]:
        restart([name])
        if not c.voters_serve(20):
            give_up("the voters do not serve")


def set_clocks(seconds):
    c.set_clock(seconds)
    time.sleep(3)


c = WithVoters(7000, crash_after=400, spares=1)
c.give_false_clock(c.nodes + c.spares + c.voters)
c.up(0)
if c.cli("wait", "--seconds", 30).returncode:
    give_up("the cluster is not whole")
c.open(7, 1000)
c.hold_for_a_week(7, 900)
if "--control" in sys.argv:
    restart_two_voters()
set_clocks(8 * DAY)
if "--control" not in sys.argv:
    restart_two_voters()
set_clocks(0)
time.sleep(5)
if (c.pay("r0s0", 7, 1000, seconds=15) or [None])[0] != "insufficient_funds":
    give_up("the hold did not outlast the first leap")
set_clocks(8 * DAY)
restart(c.nodes + c.spares)
payment = c.pay("r0s0", 7, 1000, new_id(int((time.time() + 8 * DAY) * 1000)), seconds=12)
set_clocks(0)
credit = c.ask("r0s0", 2, new_id(), 7, 1, seconds=15)
verdict(
    (payment and payment[0] == "ok") or not credit,
    f"a payment of the held money got {payment and payment[0]}; with the clocks right, a credit got {credit and credit[0]}",
)
