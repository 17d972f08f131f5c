"""After a total outage, an awaited node that starts on an empty folder lets the shard go on from an older disk, with no question (CORE-3, FAULT-1, CHG-7).

Steps: two replicas, a spare and three voters. A snapshot of r0s0's folder is taken, and then a payment of all 1,000 is approved. Power fails
everywhere. r0s0 comes back from the snapshot, and the shard rightly waits for r1s0, whose sound folder has the payment. r1s0 starts before its data
disk is mounted, so on an empty folder. Later it is started on its own folder again.
With --late-spare the payment is 10 s older than the outage, so the standby has heard of it, but the spare is the last to be started.

Expected: the shard waits until r1s0 has its folder, or for `accept-loss`. The payment stands.
Came: the shard serves by itself, and approves the same 1,000 again. With its sound folder back, r1s0 either refuses to start, or drops the payment.
--control: r1s0 is started only on its own folder.
"""

import os
import shutil
import signal
import subprocess
import sys
import time

from _common import *
from lib import give_up, new_id

c = Ledger(**CALM).up(0).whole()
c.open(7, 1000)
time.sleep(2)
c.sig("r0s0", signal.SIGSTOP)
subprocess.run(["cp", "-a", c.dir + "/r0s0", c.dir + "/snapshot"], check=True)
c.sig("r0s0", signal.SIGCONT)
first_id = new_id()
first = c.pay(7, 1000, first_id)
late = "--late-spare" in sys.argv
until(lambda: c.balance(7) != 0, 10 * late)
for p in c.procs.values():
    p.kill()
for n in c.procs:
    c.kill(n)
if not first or first[0] != "ok":
    give_up("no payment")
shutil.rmtree(c.dir + "/r0s0")
os.rename(c.dir + "/snapshot", c.dir + "/r0s0")
for n in c.voters + c.spares * (not late) + ["r0s0"]:
    c.start(n)
if c.balance(7, seconds=4) is not None:
    give_up("the shard did not wait for r1s0")
if not CONTROL:
    os.rename(c.dir + "/r1s0", c.dir + "/unmounted")
c.start("r1s0")
second = c.pay(7, 1000, seconds=15)
say("the second payment:", second)
if late:
    c.start("spare0")
if not CONTROL:
    c.destroy("r1s0")
    os.rename(c.dir + "/unmounted", c.dir + "/r1s0")
    c.start("r1s0")
waited = c.run("wait", "--seconds", 15)
retry = c.pay(7, 1000, first_id)
say("r1s0 says:", c.log("r1s0").splitlines()[-1].replace(c.dir, "."))
verdict(
    not (second and second[0] == "ok") and retry == first,
    f"a payment of all 1,000 got ok. After the outage another got {second and second[0]}. With the sound "
    f"folder back, `wait` exits {waited.returncode}, and a retry of the first gets {retry and retry[0]}",
)
