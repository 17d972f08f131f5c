"""`drain` stops a quiet shard, as a spare whose disk has died still stands by (CHG-1, CHG-2, STAT-4).

Two replicas and a spare, with voters on other machines. The spare's disk fails every write (with --hung it hangs). The shard has no
request for 10 s (or LATER seconds), as in a window for maintenance. The operator runs `wait`, and drains a replica.

Expected: payments go on. The node may stay, and say why.
Came: `wait` and `drain` exit 0, and no payment is decided from then on.
--control: the disk is sound. --busy passes too: payments make the standby write, and so find its disk out.
"""

import os
import sys
import time

from _common import *
from lib import give_up

w = World([1, 2], [3], voters=[4, 5, 6])
make = disk_of(w, 3)
w.up()
w.open(1, 10**9)
time.sleep(3)
if not CONTROL:
    make(HUNG if "--hung" in sys.argv else FAILING)
end = time.time() + int(os.environ.get("LATER", "10"))
while time.time() < end:
    if "--busy" in sys.argv and not w.pay(1, 1, via=["r1s0"]):
        give_up("the bad disk alone has stopped payments")
    time.sleep(0.02)
waited, notes = w.run("wait", "--seconds", 3).returncode, w.status()["notes"]
drained = w.run("drain", "r0s0", "--seconds", 15).returncode
paid = w.pay(1, 1, seconds=20)
w.say(w.status()["notes"])
make(SOUND)
verdict(
    not paid,
    f"`wait` exited {waited}, `status` had {len(notes)} notes, `drain` exited {drained}, and a payment got {paid[0] if paid else 'no answer in 20 s'}",
)
