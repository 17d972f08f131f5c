"""After `rebuild-configuration`, a spare that was recruited for a cancelled split is `joining` for ever (CHG-9, FAULT-6, SPARE-5).

Steps: a spare is killed as it begins to copy for a split, and the split is cancelled. Every voter then loses its disk. As the runbook says,
the spare is started, the voters are started empty, and `recover rebuild-configuration` is run.
Expected: the spare drops its copy and stands by.
Came: the command exits with 0, but the spare waits for the child's record, which nobody makes again. `wait` never ends.
--control: the voters keep their disks.
"""

import glob
import shutil
import subprocess
import time

from _operating import CONTROL, Ledger, need, opening, verdict
from lib import give_up

c = Ledger(spares=3)
points = c.points(*c.spares)
c.up(0).whole()
c.ask(*opening(1, 1000))
# The split would otherwise be over some milliseconds after its recruits have a manifest.
copying = points.trap("disk-create", where="/s1-replica/log")
split = c.procs["split"] = subprocess.Popen([c.bin, "shard", "split", "--shard", "0", "--cluster", c.file], stderr=subprocess.DEVNULL)
while not (folders := glob.glob(c.dir + "/spare*/members/s1-replica/manifest")) and split.poll() is None:
    time.sleep(0.001)
recruit = folders[0].split("/")[-4]
c.kill(recruit)
c.kill("split")
if "is cancelled" not in c.run("shard", "split", "--cancel").stdout:
    give_up("the split was not cancelled")
copying.release()
time.sleep(1)
for name in c.voters:
    c.kill(name)
    if not CONTROL:
        shutil.rmtree(f"{c.dir}/{name}")
for name in [recruit] + c.voters:
    c.start(name)
time.sleep(2)
need("the rebuild failed", lambda: c.run("recover", "rebuild-configuration").returncode == 0)
c.run("recover", "rebuild-configuration")
wait = c.run("wait", "--seconds", 15)
verdict(wait.returncode == 0, f"after two rebuilds, `wait` exits with {wait.returncode} {wait.stderr.strip()[-100:]}")
