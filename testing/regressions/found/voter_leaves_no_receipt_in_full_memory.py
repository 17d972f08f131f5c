"""While /dev/shm is full, a voter's restart beside a dead machine ends the quorum of three (FAULT-3, VOTE-2).

Steps: another program fills /dev/shm, and takes whatever comes free. One machine dies, and the shard goes on. Another machine's voter restarts.
Expected: the shard serves.
Came: it refuses, as that voter could leave no receipt.
--control: there is space. It needs root, and mounts a tmpfs in a namespace of its own.
"""

import os
import sys
import time
from contextlib import suppress
from pathlib import Path

from lib import give_up
from machines import CONTROL, World, verdict

if "--inside" not in sys.argv:
    mount = 'mount -t tmpfs -o size=1m tmpfs /dev/shm || exit 2; exec "$@"'
    os.execvp("unshare", ["unshare", "--mount", "sh", "-c", mount, "sh", sys.executable, *sys.argv, "--inside"])
w = World([1, 2], [3], voters=[1, 2, 3], crash_after=400).up()
w.open(7, 1000)
filler, end, is_staged = os.open("/dev/shm/filler", os.O_CREAT | os.O_WRONLY), time.time() + 60, CONTROL
while not is_staged and time.time() < end:
    is_staged = not any(it.stat().st_size for it in Path("/dev/shm").glob("clockwork-voter-*-*"))
    with suppress(OSError):
        os.write(filler, bytes(1 << 20))
    time.sleep(0.01)
w.off(2)
if not w.pay(7, 1, seconds=15):
    give_up("no failover")
w.kill("arbiter2")
w.start("arbiter2")
time.sleep(7)
answer = w.pay(7, 1, seconds=10)
verdict(not answer, f"a payment got {answer[0] if answer else 'no decision in 10 s'}")
