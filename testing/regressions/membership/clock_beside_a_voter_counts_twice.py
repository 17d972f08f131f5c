"""One machine's clock must not carry ledger time more than 5 s ahead (Rule 5), also if that machine has a voter.

The spare shares a machine with a voter, and replaces a replica that has died. Then that machine's wall clock jumps eight days ahead, and is
set right again. The promise is that a hold of seven days keeps its money, and that the shard serves. It needs libfaketime.
"""
import signal
import time

from lib import give_up, new_id
from voters import DAY, WithVoters, until, verdict

shared = {"spares.spare0.machine": "shared", "voters.arbiter0.machine": "shared"}
c = WithVoters(25000, spares=1, crash_after=400, replace_after_millis=1500, **shared)
c.give_false_clock(["spare0", "arbiter0"])
c.up(edges=0).open(7, 1000)
c.hold_for_a_week(7, 1000)
c.kill("r1s0")
if not until(lambda: (shard := c.status()["shards"][0])["replacements"] and not shard["witnesses"], 20):
    give_up("the spare did not replace r1s0")
c.start("r1s0")
time.sleep(3)

c.set_clock(8 * DAY)
for voter in c.voters[1:] * 5:
    # With one of the others paused, every quorum has the wrong clock.
    c.sig(voter, signal.SIGSTOP)
    time.sleep(0.7)
    c.sig(voter, signal.SIGCONT)
    time.sleep(0.3)
read = c.read("r0s0", 7)
lead = read[1][0] / 1000 - time.time() if read else 0
payment = c.pay("r0s0", 7, 1000, new_id(read and read[1][0]))
c.set_clock(0)
afterward = c.read("r0s0", 7, seconds=15)
verdict(not payment or payment[0] != "insufficient_funds" or lead > 5 or not afterward,
        f"Ledger time led by {round(lead)} s, and a payment of the held money got {payment and payment[0]}. "
        f"With the clock set right, the shard {'serves' if afterward else 'decides nothing'}.")
