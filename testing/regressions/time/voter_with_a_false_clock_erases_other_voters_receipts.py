"""A voter that starts under libfaketime erases the receipts of all other voters on its host, as in tests that run side by side (FAULT-3).

Steps: in a /dev/shm of its own, one machine of three dies and another's voter is killed. A voter of another cluster starts with its clock
a day ahead. The killed voter starts again.
Expected: it is an heir, and the shard serves.
Came: its receipt is gone, and the shard stops. Needs network and mount namespaces.
--control: the other voter's clock is right.
"""

import os
import shlex
import sys
import time
from pathlib import Path

from lib import faketime_libraries, give_up
from machines import CONTROL, World, verdict

if "--inside" not in sys.argv:
    # The programs may themselves lie in /dev/shm, and must stay in sight.
    paths = [Path(it).resolve() for it in (sys.prefix, *sys.argv[:2])]
    kept = {shlex.quote(it.parts[3]) for it in paths if it.is_relative_to("/dev/shm")}
    binds = "".join(f" && mkdir /dev/shm/{it} && mount --no-canonicalize --bind ./{it} /dev/shm/{it}" for it in kept)
    mount = f'(cd /dev/shm && mount -t tmpfs tmpfs /dev/shm{binds}) || exit 2; exec "$@"'
    os.execvp("unshare", ["unshare", "--mount", "sh", "-c", mount, "sh", sys.executable, *sys.argv, "--inside"])
w, other = World([1, 2], [3], voters=[1, 2, 3], crash_after=400).up(), World([11, 12], [13], voters=[11, 12, 13])
w.open(7, 1000)
w.off(2)
if not w.pay(7, 1, seconds=15):
    give_up("no failover")
w.kill("arbiter2")
if not CONTROL:
    other.env[11] = {"LD_PRELOAD": faketime_libraries()[0], "FAKETIME": "+1d", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
other.hand_out()
other.start("arbiter0")
time.sleep(2)
w.start("arbiter2")
time.sleep(7)
answer = w.pay(7, 1, seconds=10)
verdict(not answer, f"a payment got {answer[0] if answer else 'no decision in 10 s'}")
