"""An upgrade is not finalized during a leap, and no hold expires by one on either side of it (CORE-14, FAULT-11, UP-4).

Steps: a cluster of release 0.5 holds 900 of 1,000 for seven days, and restarts with this release. Every wall clock goes eight days
ahead, and the operator tries to finalize. The clocks are set right, the operator finalizes, and they leap again.
Expected: the first leap stops the finalizing, and neither stops the shard. The hold stands through both. Needs libfaketime.
"""

import os
import sys
import time

from lib import give_up, new_id
from stored import previous_program
from voters import DAY, WithVoters, verdict

new, sys.argv[1] = os.path.abspath(sys.argv[1]), previous_program()
c = WithVoters(7000, crash_after=400, spares=1)
everybody = c.voters + c.nodes + c.spares


def wait_until_whole():
    if c.cli("wait", "--seconds", 30).returncode:
        give_up("the cluster is not whole")


def pay_during_a_leap():
    c.set_clock(8 * DAY)
    time.sleep(4)
    payment = c.pay("r0s0", 7, 1000, new_id(int((time.time() + 8 * DAY) * 1000)), seconds=3)
    return payment and payment[0]


c.give_false_clock(everybody)
c.up(0)
wait_until_whole()
c.open(7, 1000)
c.hold_for_a_week(7, 900)
c.bin = new
for name in everybody:
    c.kill(name)
for name in everybody:
    c.start(name)
wait_until_whole()
time.sleep(2)
before = pay_during_a_leap()
is_refused = "is not that of its wall clocks" in c.cli("upgrade", "--finalize").stderr
c.set_clock(0)
time.sleep(2)
wait_until_whole()
# An idle shard logs its clocks only now and then, and every entry has them.
c.pay("r0s0", 7, 1000, new_id(), seconds=30)
finalized = c.cli("upgrade", "--finalize").returncode
after = pay_during_a_leap()
verdict(
    before != "insufficient_funds" or not is_refused or finalized != 0 or after != "insufficient_funds",
    f"during the first leap a payment got {before}, and finalizing was refused: {is_refused}; it then exited {finalized}, and a payment got {after}",
)
