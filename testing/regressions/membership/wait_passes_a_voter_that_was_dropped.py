"""`wait` and `status` take a dropped voter's own, old records for the current ones. One failure after `wait` then ends the quorum.

Steps: two replicas, a spare and three voters, of which one has machine 4 to itself. Machine 4 is cut off until its voter has been dropped, and the network is repaired.
`clockwork wait` exits 0. Machine 2 is then turned off at once, as the next step of rolling maintenance would. (It is a race
against the voter's next survey, so it is tried up to six times.)
Expected (STAT-4, VOTE-3, FAULT-3): `wait` ends only when every record names every voter, so the shard fails over.
Came: `wait` ends while no record lists that voter. Two of three voters then run and have no quorum, and the shard answers
nothing until machine 2 is back.
The control lets 4 s pass after `wait`.
"""

import random
import time

from lib import give_up
from machines import *

w = World([1, 2], [3], voters=[2, 3, 4], replace_after_millis=3000).up()
w.open(1, 1000)
voter, other = (next(n for n in w.on(m) if n.startswith("arbiter")) for m in (4, 3))
drops = lambda: w.log(other).count(f"the record of shard 0 no longer lists {voter}")


def wait():
    w.run("wait", "--seconds", 20).returncode and give_up("the cluster is not whole")


for attempt in range(2 if CONTROL else 6):
    time.sleep(2)
    before = drops()
    w.isolate([4])
    if not until(lambda before=before: drops() > before, 15):
        give_up("the voter was not dropped")
    time.sleep(1 + random.random())
    w.heal()
    wait()
    if CONTROL:
        time.sleep(4)
    w.off(2)
    w.say("machine 2 is off")
    if not w.pay(1, 1, seconds=30):
        print(w.cli("status").stdout)
        verdict(
            True, "after `wait` had ended, one machine of three failed, and the shard answered nothing for 30 s: two running voters have no quorum"
        )
    w.boot(2)
    wait()
verdict(False, "the shard failed over each time")
