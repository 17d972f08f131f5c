"""`shard split`, killed before it has reported anything, splits a second time when it is run again, which cannot be undone (SPLIT-6).

Steps: the command's standard output is a full pipe, as when the operator's connection has hung. Both halves serve, and the command has printed nothing
there. It is killed, and run again, as splitting.md says.

Expected: the second run finds the split done. There are 2 shards.
Came: it splits shard 0 again. There are 3, and two more spares are taken for good.
--control: the first run is killed earlier, as soon as the split has begun.
"""

import fcntl
import os
import subprocess
import time

from _common import *
from lib import give_up

c = Ledger(spares=5, **CALM).up(0).whole()
c.open(7, 1000)
reader, writer = os.pipe()
os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 4096)))
c.procs["split"] = first = subprocess.Popen([c.bin, "shard", "split", "--shard", "0", "--cluster", c.file], stdout=writer)
if CONTROL:
    until(lambda: "began to split" in c.log("r0s0"), 40, 0.005) or give_up("the split did not begin")
    c.kill("split")
need("the first split did not happen", lambda: len(c.status()["shards"]) == 2 and c.cli("status").returncode == 0)
time.sleep(3)
if not CONTROL and first.poll() is not None:
    give_up("the command has ended")
c.kill("split")
if c.run("shard", "split", "--shard", 0).returncode:
    give_up("the second run failed")
shards = len(c.status()["shards"])
verdict(shards == 2, f"one split was asked for, killed and repeated, and there are {shards} shards")
