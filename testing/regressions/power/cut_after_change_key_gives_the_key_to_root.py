"""A power cut after `card change-key` has exited with 0 takes the key's file from the edge's user, so the edge does not come back. (CARD-4, FAULT-6)

Steps: the card key is on a real ext4, on a loop device. As in deploy.md it has mode 600, and belongs to the user who runs the edge.
Root runs `card change-key`, which exits with 0. One second later that host loses power. The edge is started again.
Expected: the edge serves.
Came: the file belongs to root, and the edge exits with "Permission denied" at every start.
The control syncs the file before the cut.
"""

import os
import shutil
import subprocess
import time

import lib
from _common import *

USER = 65534
disk = Disk("ext4")
c, key = cluster_with_key_on(disk)
program = shutil.copy(BINARY, disk.path + "/clockwork")
sync(program)
for path in [TOP, c.dir, c.file, key]:
    os.chown(path, USER, USER)
shell("chown", "-R", str(USER), c.dir + "/certificates")
sync(key)
sync(disk.path)


def edge_serves():
    edge = subprocess.Popen(
        [program, "edge", "--cluster", c.file, "--http", f"127.0.0.1:{c.http()}"],
        user=USER,
        group=USER,
        cwd="/",
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    end, serves = time.time() + 15, False
    while time.time() < end and edge.poll() is None and not serves:
        try:
            serves = c.call("GET", "1").get("outcome") == "ok"
        except OSError:
            time.sleep(0.1)
    edge.kill()
    return serves, edge.communicate()[0].strip()[-200:]


serves, text = edge_serves()
if not serves:
    lib.give_up("the edge does not serve at first: " + text)
c.cli("card", "change-key", check=True)
before = os.stat(key).st_uid
if CONTROL:
    sync(key)
time.sleep(1)
disk.cut()
serves, text = edge_serves()
verdict(
    serves,
    f"the owner was {before} before the cut, and is {os.stat(key).st_uid}; the edge " + ("serves" if serves else "says: " + text.splitlines()[-1]),
)
