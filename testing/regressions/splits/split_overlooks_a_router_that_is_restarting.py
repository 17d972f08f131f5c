"""`shard split` does not wait for a router that is down for a moment, and so misses that its file lacks the spares (SPLIT-4, SPLIT-1).

Steps: `spares add`, and the new file reaches every host but that of router1. router1 is down for 5 s, in which `shard split` is run.
Expected: "If a process is only down, it waits 30 s for it first", and then names router1, as it does when router1 runs (--control).
Or else a router that serves takes any account (WIRE-1).
Came: the shard is split at once. router1 returns, says that it serves, and refuses every request for the child.
"""

import shutil
import time

from _common import *

c = cluster(spares=1, routers=2, slot_micros=2000, **{"spares.spare0.witness_only": "true"}).up(edges=0)


def start_with_old_file():
    new, c.file = c.file, c.dir + "/old.toml"
    c.start("router1")
    c.file = new
    c.wait(["router1"], 10)


shutil.copy(c.file, c.dir + "/old.toml")
c.kill("router1")
start_with_old_file()
c.cli("spares", "add", "--hosts", "127.0.0.101,127.0.0.102", check=True)
reread(c)
for n in "spare1", "spare2":
    c.spares.append(n)
    c.start(n)
run(c, "wait", "--seconds", 15)
accounts = range(1, 201)
decided(c, [opening(a) for a in accounts])
if not CONTROL:
    c.kill("router1")
command = background(c, "shard", "split", "--shard", 0, "--seconds", 20)
if not CONTROL:
    time.sleep(5)
    start_with_old_file()
say(command.communicate()[0].strip()[-300:])
n = sum(x[0] != 1 for x in decided(c, [(1, new_id(), a, 1) for a in accounts], 15, via=["router1"]))
serves = c.ready("router1")
verdict(
    n == 0 or not serves,
    f"`shard split` exited with {command.returncode}; router1 serves: {serves}; through it {n} of 200 accounts got no decision in 15 s",
)
