"""With shared processes, one failed replica in each of two shards stops every shard, though each is within f (FAULT-3, FAULT-7, FAULT-12).

Steps: three shards run in one process for each replica set, under their units. The disk of r0s0 becomes read-only, as after an I/O error,
and later that of r1s1. Each node has a disk of its own, and shard 2 has no fault at all.
Expected: "Failures count for each shard alone", so all three shards serve.
--control: one unit for each node.
"""

import os
import time

from _mounts import enter_own_mounts, mount, unmount
from _shared_processes import Units
from machines import CONTROL, verdict

enter_own_mounts()
w = Units([1, 1, 1, 2, 2, 2], spares=[3], voters=[1, 2, 3], crash_after=400)
for name in ("r0s0", "r1s1"):
    os.makedirs(w.folder(name))
    mount("-t", "tmpfs", "-o", "size=128m,mode=700", "none", w.folder(name))
own = {name: (name if CONTROL else name[:2], w.machine(name)) for name in w.names(r"r\d")}
accounts = w.up_with(set(own.values())).accounts()
for name in ("r0s0", "r1s1"):
    # A file system with open files cannot be made read-only by hand, so the process is ended first, as a failed write would end it.
    w.stop_unit(*own[name])
    mount("-o", "remount,ro", w.folder(name))
    w.unit(*own[name])
    time.sleep(4)
served = {shard: bool(w.pay(account, 1, seconds=6)) for shard, account in sorted(accounts.items())}
print(w.last_error(*own["r0s0"]), w.last_error(*own["r1s1"]), sep="\n")
w.kill_all()
for name in ("r0s0", "r1s1"):
    unmount(w.folder(name))
verdict(not all(served.values()), f"with one bad disk in shard 0 and one in shard 1, these shards decide a payment: {served}")
