"""The only member replica loses its lease, and a caught-up replica that has the quorum never takes over (FAULT-3, FAULT-9).

Two replicas, a spare, and three voters on machines of their own. No voter is ever dropped.
  1. The link between the replicas is cut. One goes on with the spare as its witness, and the other follows that witness.
  2. The machine of the one that serves loses the voters too. So all faults are that one machine's.

Expected: the other replica and the witness go on. They have the whole log, each other, every voter and the gateways.
Came: no payment is decided for as long as the cut lasts.
--control: in step 2 it is the other replica's machine that loses the voters.
"""

import time

from _common import *
from lib import give_up

w = World([1, 2], [3], voters=[4, 5, 6], replace_after_millis=3_600_000).up()
w.open(1, 1000)
w.cut([(1, 2), (2, 1)])
time.sleep(4)
serving = [it["name"] for it in w.status()["nodes"] if it["state"] == "serving"]
if len(serving) != 1 or not w.pay(1, 10):
    give_up(f"after the cut, {serving} serve")
machine = w.machine(serving[0])
machine = 3 - machine if CONTROL else machine
w.cut([pair for voter in (4, 5, 6) for pair in ((machine, voter), (voter, machine))])
time.sleep(8)
paid = w.pay(1, 10, seconds=30)
status = w.status()
w.say(status["notes"])
verdict(not paid, f"a payment got {paid[0] if paid else 'no answer in 30 s'}; the voters are {[it['state'] for it in status['voters']]}")
