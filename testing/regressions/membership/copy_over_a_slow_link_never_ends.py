"""A copy from a source without spare disk never ends if its link is slower than the checkpoint changes (SPARE-2, SPARE-5, FAULT-3).

Steps: r0s0's disk is as large as its `disk_budget`, and its ledger is nearly full. r1s0 is destroyed. A load of 1 MB a second rewrites profiles all over
the ledger. The spare copies 27 MB over a link that carries 1.5 MB a second.
Expected: the spare gets the place within 45 s.
Came: it begins one copy after another.
Cause: the source must remove a checkpoint's parts within two laps of its log, and a higher rate does not help on that link.
--control: r0s0 has a large disk and no budget. Needs root, for a tmpfs, and `tc` in a network namespace of its own.
"""

import atexit
import ctypes
import os
import random
import subprocess
import time

from _operating import CONTROL, Ledger, verdict
from lib import Wire, give_up, new_id

ACCOUNTS, BUDGET, SECONDS = 36_000, 56, 45


def is_whole():
    return "witness" not in c.log("r0s0").rpartition("serving in epoch")[2].partition("\n")[0]


libc = ctypes.CDLL(None)
if libc.unshare(0x20000) or libc.mount(None, b"/", None, 0x44000, None):
    give_up("it needs root, for a mount namespace")
c = Ledger(
    account_memory="32MiB",
    id_memory="4MiB",
    retry_window_millis=5000,
    log_bytes="4MiB",
    part_bytes="256KiB",
    feed_bytes=0,
    witness_bytes="64MiB",
    replace_after_millis=2000,
    crash_after=1000,
    hung_after=10000,
    evict_slow_replicas="false",
    **({} if CONTROL else {"disk_budget": f"{BUDGET}MiB"}),
)
os.mkdir(disk := c.dir + "/r0s0")
if libc.mount(b"tmpfs", disk.encode(), b"tmpfs", 0, b"size=%dm" % (1000 if CONTROL else BUDGET + 8)):
    give_up("no tmpfs")
atexit.register(libc.umount2, disk.encode(), 2)
c.up(0).whole()
for first in range(0, ACCOUNTS, 500):
    c.settle([(16, new_id(), first + n, 10**6, bytes(8) + os.urandom(750)) for n in range(500)])
for rule in (
    "qdisc add dev lo root handle 1: htb",
    "class add dev lo parent 1: classid 1:1 htb rate 12mbit burst 128k cburst 128k",
    f"filter add dev lo parent 1: protocol ip u32 match ip sport {c.address('r0s0', 'transfer')[1]} 0xffff flowid 1:1",
):
    subprocess.run(["tc", *rule.split()], check=True)
c.kill("r1s0")
c.ask(1, new_id(), 7, 1)
began, wire = time.time(), Wire(c, "r0s0", "issuer", timeout=10)
while (now := time.time()) < began + SECONDS and not is_whole():
    try:
        wire.many([(17, new_id(), random.randrange(ACCOUNTS), 0, os.urandom(750)) for _ in range(100)])
    except (OSError, EOFError):
        wire = Wire(c, "r0s0", "issuer", timeout=10)
    time.sleep(max(0, now + 0.075 - time.time()))
copies = c.log("spare0").count("copying the checkpoint") or give_up("no copy began")
verdict(is_whole(), f"spare0 began {copies} copies, and is in after {time.time() - began:.0f} s: {is_whole()}")
