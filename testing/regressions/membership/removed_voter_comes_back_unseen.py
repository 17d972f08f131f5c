"""A removed voter that starts again before the new cluster file is handed out gets its seat back for good, and no command shows it (VOTE-8, VOTE-3).

Steps: one of four voters is removed. Its host reboots before the operator has copied the file, so its unit starts it. The file is copied, and `wait` passes.
The operator later turns that host off. One of the three real voters then fails, and so does a replica.
Expected (voters.md): "a voter that has been replaced or removed stays out", so two of three voters let the shard fail over.
Came: the records name four voters, while `status` says "3 of 3 voters serving". The two that are left are no quorum, and payments stop.
Cause: a survey by a voter with the old file is enough for a seat (`Attendance::surveyors` and `seats_for`, in crates/register/src/attendance.rs),
and `Arbiter::survey` looks only at the voters of the file.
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
time.sleep(5)
w.hand_out()
time.sleep(8)
if w.run("wait", "--seconds", 10).returncode or "arbiter3" in w.run("status").stdout:
    verdict(False, "the operator is told")
w.off(4)
time.sleep(5)
w.off(1)
answer = w.pay(1, 1, seconds=15)
verdict(not answer, f"after one machine of three failed, a payment gets {answer or 'no answer'}")
