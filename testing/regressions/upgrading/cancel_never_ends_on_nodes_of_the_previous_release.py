"""This release's `shard split --cancel` fails at every try while the nodes run the previous release, once any split has been cancelled before.

Steps: a cluster of release 0.5 begins a split and cancels it. The new program, as installed first in an upgrade, runs `--cancel`.
Expected (SPLIT-6): "no split is under way", and exit code 0.
Came, beside 0.3: "the split may still happen (run this command again)", and 1. It awaits a new epoch, which a node of 0.3 begins only if it prepares a split.
Control: the nodes run this release, not finalized.
"""

import os
import subprocess
import sys
import time

from _operating import CONTROL, Ledger, verdict
from lib import give_up
from stored import previous_program

new = os.path.abspath(sys.argv[1])
c = Ledger(previous_program(), spares=3, crash_after=700)
if CONTROL:
    c.bin = new
c.up(edges=0).whole()
c.run("fault", "partition", "spare0", "spare1", check=True)
c.procs["split"] = subprocess.Popen([c.bin, "shard", "split", "--all", "--cluster", c.file], stderr=subprocess.PIPE)
c.procs["split"].stderr.readline()
c.kill("split")
if "is cancelled" not in c.run("shard", "split", "--cancel", check=True).stdout:
    give_up("the split was not cancelled")
c.run("fault", "clear", check=True)
c.whole()
time.sleep(2)
c.bin = new
codes = [c.run("shard", "split", "--cancel", "--seconds", 5).returncode for _ in range(2)]
verdict(codes == [0, 0], f"`--cancel` exits {codes}")
