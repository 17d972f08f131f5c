"""Two `shard split` commands at once each find room for one more witness, and together leave a shard with none (SPLIT-4, SPLIT-5, FAULT-3).

Steps: two shards. spare0 is only a witness, and four more spares are there for the children. Each has a disk with room for three witnesses' logs
and a replica, but not for four logs. `shard split --shard 0` and `--shard 1` run at the same time. Then one replica of each shard is killed in turn.

Expected: a command refuses, as `--all` does, or every shard goes on without any one replica.
Came: both exit 0, and so does `wait`. Witnesses of new and old shards fail for a full disk every second, and one replica's death can stop its shard.
--control: the commands run one after the other, and the second refuses. Needs root, for tmpfs.
"""

import atexit
import ctypes
import os
import time
from concurrent.futures import ThreadPoolExecutor

from _common import *
from lib import Wire, give_up, new_id

libc = ctypes.CDLL(None)
if libc.unshare(0x20000) or libc.mount(None, b"/", None, 0x44000, None):
    give_up("it needs root, for a mount namespace")
c = Ledger(
    shards=2,
    spares=5,
    reserve_disk="true",
    log_bytes="8MiB",
    witness_bytes="128MiB",
    feed_bytes=0,
    id_memory="4MiB",
    account_memory="4MiB",
    copy_bytes_per_s="256KiB",
    **CALM,
)
c.text = c.text.replace("[spares.spare0]\n", "[spares.spare0]\nwitness_only = true\n")
c.prepend("")
for n in c.spares:
    os.mkdir(disk := f"{c.dir}/{n}")
    if libc.mount(b"tmpfs", disk.encode(), b"tmpfs", 0, b"size=480m"):
        give_up("no tmpfs")
    atexit.register(libc.umount2, disk.encode(), 2)
c.up(0).whole()
accounts = range(1, 33)
for account in accounts:
    c.open(account, 1000)
for account in range(100, 600, 20):
    Wire(c, "r0s0", "issuer", timeout=10).many([(16, new_id(), account + n, 0, bytes(8) + os.urandom(4096)) for n in range(20)])
with ThreadPoolExecutor(1 if CONTROL else 2) as pool:
    codes = [it.returncode for it in pool.map(lambda n: c.run("shard", "split", "--shard", n, "--seconds", 30), (0, 1))]
if all(codes):
    give_up("no split happened")
time.sleep(3)
waited = c.run("wait", "--seconds", 5)
print(c.cli("status").stdout)
failures, stopped = sum(c.log(n).count("member_failed") for n in c.spares), []
for shard in c.status()["shards"]:
    victim = shard["members"][0]
    c.kill(victim)
    if not all(c.balance(account, seconds=8) for account in accounts):
        stopped.append(victim)
    c.start(victim)
    c.wait([victim])
    time.sleep(2)
verdict(
    not stopped and not failures,
    f"the splits exited {codes}, and `wait` {waited.returncode}; witnesses failed {failures} times; the death of {stopped} alone stopped a shard",
)
