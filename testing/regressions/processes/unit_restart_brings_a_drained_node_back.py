"""A node that was drained out of a shared process comes back by itself when its neighbours' process fails (CHG-1, PROC-4, PKG-4).

Steps: the unit `clockwork-nodes@r0` runs r0s0 and r0s1. Run `drain r0s1`, and move its folder away, as changing.md says for another `data_dir`.
The shared process is killed once, and its unit starts it again.
Expected: r0s1 stays away until the operator starts it, as the unit says and as a drained `clockwork-node@r0s1` does.
--control: one unit for each node.
"""

import os
import time

from _shared_processes import Units
from lib import give_up
from machines import CONTROL, verdict
from small_ledger import need

units = [("r0s0", 1), ("r0s1", 1)] if CONTROL else [("r0", 1)]
w = Units([1, 1, 2, 2], spares=[3], voters=[1, 2, 3], crash_after=400).up_with([*units, ("r1", 2)])
w.accounts()
if w.run("drain", "r0s1").returncode:
    give_up("the drain failed")
need("r0s0 does not serve", lambda: w.states()["r0s0"] == "serving", 20)
os.rename(w.folder("r0s1"), w.folder("r0s1") + ".moving")
w.procs[units[0]].kill()
time.sleep(2)
need("r0s0 did not come back", lambda: w.states()["r0s0"] == "serving", 20)
time.sleep(3)
state, has_folder = w.states()["r0s1"], os.path.exists(w.folder("r0s1"))
verdict(state != "down" or has_folder, f"the drained r0s1 is {state}, and has {'a new' if has_folder else 'no'} folder in the place that was emptied")
