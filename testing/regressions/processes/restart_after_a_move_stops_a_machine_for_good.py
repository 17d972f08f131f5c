"""`clockwork restart` ends a machine's shared process for good, once `move` has put another node on that machine (CHG-3, PROC-2, FAULT-6).

Steps: machine 1 runs r0s0 and r0s1 by the unit `clockwork-nodes@r0`. r0s2 is on machine 4, which is lost. Run `move r0s2` to machine 1, and
start it with the command that `move` prints. `wait` succeeds. Then run `clockwork restart r0s0`, as any upgrade does.
Expected: the restart succeeds, or refuses and changes nothing.
--control: the unit names its two nodes.
"""

import subprocess
from pathlib import Path

from _shared_processes import Units
from lib import give_up, until
from machines import CONTROL, verdict
from small_ledger import need

# Machine 4's address is on the loopback device only while that machine runs.
FAR, UNIT = "10.99.4.1", ("r0s0,r0s1" if CONTROL else "r0", 1)
w = Units([1, 1, 4, 2, 2, 2], spares=[3], voters=[1, 2, 3], crash_after=400)
Path(w.file).write_text(Path(w.file).read_text().replace("127.0.4.1", FAR))
w.name_machines()
w.begin()
w.unit(*UNIT)
w.unit("r1", 2)
w.start("spare0")
need("r0 did not start", lambda: w.unit_log(*UNIT).count("is starting") == 2, 20)
subprocess.run(["ip", "address", "add", FAR, "dev", "lo"], check=True)
w.unit("r0s2", 4)
w.whole().accounts()
w.stop_unit("r0s2", 4)
subprocess.run(["ip", "address", "del", FAR + "/32", "dev", "lo"], check=True)
need("r0s2 was not left out", lambda: "r0s2" not in w.shard(2)["members"], 20)
if not until(lambda: w.run("move", "r0s2", "--host", "127.0.1.1", "--lose-older-feed").returncode == 0, 30, 2):
    give_up("the move failed")
w.name_machines()
w.hand_out()
w.unit("r0s2", 1)
w.whole()
run = w.run("restart", "r0s0", "--seconds", 15)
states = w.states()
verdict(states["r0s0"] != "serving", f"restart exited with {run.returncode}, and the states are {states}. {w.last_error(*UNIT)}")
