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
filler = os.open("/dev/shm/filler", os.O_CREAT | os.O_WRONLY)


def fill():
    with suppress(OSError):
        while not CONTROL:
            os.write(filler, bytes(1 << 20))


def receipts():
    """Each voter's, unless it has been voided."""
    found = set()
    for path in Path("/dev/shm").glob("clockwork-voter-*-*"):
        with suppress(FileNotFoundError):
            if not path.suffix and (stat := path.stat()).st_size:
                found.add(stat.st_ino)
    return found


fill()
earlier, end = receipts(), time.time() + 60
while earlier & receipts():
    if time.time() > end:
        give_up("some voter has not tried to leave a receipt since the memory is full")
    fill()
    time.sleep(0.01)
fill()
w.off(2)
if not w.pay(7, 1, seconds=15):
    give_up("no failover")
w.kill("arbiter2")
fill()
w.start("arbiter2")
time.sleep(7)
answer = w.pay(7, 1, seconds=10)
verdict(not answer, f"a payment got {answer[0] if answer else 'no decision in 10 s'}")
