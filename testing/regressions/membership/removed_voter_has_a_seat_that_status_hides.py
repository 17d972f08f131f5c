"""A removed voter that starts again has a seat until most voters have the new cluster file, and `status` does not show it (VOTE-8, STAT-4).

Steps: one of four voters is removed. Its host reboots, so its unit starts it. Only the operator has the new file. That host is then turned off,
and one of the three other voters fails with a replica.
Expected: `status` or `wait` tells of the seat, or else two of three voters let the shard fail over.
Came: both exit with 0. The records name four voters, so the two that are left are no quorum, and payments stop.
Cause: seats follow the files of most voters, and `Arbiter::survey` looks only at the voters of the command's own file.
--control: the file is copied before the host reboots.
"""

import time

from machines import CONTROL, World, give_up, verdict

w = World([1, 2], [3], voters=[1, 2, 3, 4], crash_after=400).up()
w.open(1, 100)
removed = w.proc("arbiter3")
if w.run("voter", "remove", "arbiter3").returncode:
    give_up("the voter was not removed")
removed.wait(20)
w.name_machines()
if CONTROL:
    w.hand_out()
    time.sleep(4)
w.start("arbiter3", 4)
time.sleep(8)
passes = w.run("wait", "--seconds", 10).returncode == 0
status = w.run("status")
if not passes or status.returncode or "arbiter3" in status.stdout + status.stderr:
    verdict(False, "the operator is told")
w.off(4)
time.sleep(5)
w.off(1)
answer = w.pay(1, 1, seconds=15)
verdict(not answer, f"`status` found nothing wrong; after one machine of three failed, a payment gets {answer or 'no answer'}")
