"""`rebuild-configuration` refuses while a split's recruits have yet to copy, although every process runs with its folder (CHG-9, SPLIT-5).

Steps: every process is killed as the recruits of a split begin to copy, and the voters lose their disks. All are started, and
`recover rebuild-configuration` is run for 10 s.
Expected: it succeeds, as every node and spare testifies.
Came: it says to start the recruits "with their data", or to risk lost answers. The shard serves nothing until the operator takes that risk.
--control: the split has ended before the kill.
"""

import glob
import shutil
import subprocess
import time

from _operating import CONTROL, Ledger, opening, until, verdict, words

c = Ledger(spares=3).up(0).whole()
c.ask(*opening(1, 1000))
split = c.procs["split"] = subprocess.Popen([c.bin, "shard", "split", "--shard", "0", "--cluster", c.file], stderr=subprocess.DEVNULL)
while (CONTROL or not glob.glob(c.dir + "/spare*/members/s1-replica/manifest")) and split.poll() is None:
    time.sleep(0.001)
c.kill_all()
for name in c.voters:
    shutil.rmtree(f"{c.dir}/{name}")
for name in c.voters + c.nodes + c.spares:
    c.start(name)
is_rebuilt = until(lambda: c.cli("recover", "rebuild-configuration").returncode == 0, 10)
# A second rebuild rightly asks to be run again while a recruit reads or erases its folder.
run, end = c.cli("recover", "rebuild-configuration"), time.time() + 10
while is_rebuilt and "still reading its disk" in run.stderr and time.time() < end:
    run = c.cli("recover", "rebuild-configuration")
verdict(run.returncode == 0 and c.ask(3, 0, 1)[2] == 1000, f"the rebuild exits with {run.returncode}: {words(run)[-260:]}")
