"""A replaced voter takes its seat back again and again if another voter returns with the old cluster file, and `wait` passes (VOTE-5, STAT-4).

Steps: two of five voters lose power. One is replaced, and every machine that runs gets the new file. Then both old machines return.
Expected (voters.md): "a voter that has been replaced or removed stays out".
Came: the old and the new arbiter3 take the seat from each other every second, until the second machine gets the new file. `wait` exits with 0 meanwhile.
Cause: one seated voter's survey is enough for a seat (`Attendance::surveyors`, in crates/register/src/attendance.rs), and a voter surveys the address in its own file.
--control: the voter that was not replaced returns with the new file.
"""

import time

from machines import CONTROL, World, give_up, host, until, verdict

w = World([1, 2], [3], voters=[4, 5, 6, 7, 8], crash_after=400).up()
w.off(7, 8)
if w.run("voter", "replace", "arbiter3", "--host", host(9)).returncode:
    give_up("the voter was not replaced")
w.name_machines()
w.hand_out(1, 2, 3, 4, 5, 6, 9, *([8] if CONTROL else []))
w.boot(9)
if not until(lambda: w.status()["voters"][3]["state"] == "serving", 20):
    give_up("the new voter does not serve")
w.start("arbiter3", 7)
w.start("arbiter4", 8)
time.sleep(8)
before = w.log("arbiter0").count("names the voters")
states = [time.sleep(0.37) or w.status()["voters"][3]["state"] for _ in range(25)]
code = w.run("wait", "--seconds", 10).returncode
swaps, unseated = w.log("arbiter0").count("names the voters") - before, states.count("joining")
verdict(swaps > 4 or unseated > 2, f"the seats changed {swaps} times, the new voter was out at {unseated} of 25 looks, and `wait` exits with {code}")
