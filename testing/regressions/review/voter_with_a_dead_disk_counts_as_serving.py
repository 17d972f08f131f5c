"""`restart voters` ends the quorum, as a voter whose disk has died counts as `serving` (VOTE-8, STAT-4).

Three voters. The disk of the one that has a machine to itself fails every write (with --hung it hangs). 10 s later the operator
runs `wait`, and `restart voters`.

Expected: the quorum outlasts the command, which may refuse.
Came: `wait` exits 0. The command restarts a sound voter. The first write that this asks for ends the bad one, and the two sound
voters have no quorum from then on.
--control: the disk is sound.
"""

import os
import sys
import time

from _common import *

# A false eviction on busy cores would have the voters write, and so show the disk early.
w = World([1, 2], [3], voters=[2, 3, 4], crash_after=1000)
make = disk_of(w, 4)
w.up()
time.sleep(3)
if not CONTROL:
    make(HUNG if "--hung" in sys.argv else FAILING)
time.sleep(10)
waited = w.run("wait", "--seconds", 5).returncode
code = w.run("restart", "voters", "--seconds", 10).returncode
has_quorum = until(lambda: w.status()["quorum"], int(os.environ.get("PATIENCE", "15")))
status = w.status()
w.say(status["notes"])
make(SOUND)
verdict(
    not has_quorum,
    f"`wait` exited {waited} and `restart voters` {code}; the voters are {[it['state'] for it in status['voters']]}, "
    f"with {'a' if has_quorum else 'no'} quorum",
)
