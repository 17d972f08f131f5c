"""After one crash, a recruit whose source has no disk to spare copies again and again, until the witness is full and payments are refused (SPARE-2, SPARE-5, FAULT-3).

Steps: r0s0's disk is as large as its `disk_budget`, and its ledger is nearly full. r1s0 is destroyed. A steady load of 1 MB a second rewrites profiles, and
makes payments. Copies go at 2 MiB a second. The witness's log is twice what spares.md asks: `replace_after_millis` and one and a half copies.

Expected: the spare gets the place under that load, and payments go on.
Came: it begins many copies. The witness fills, and every payment is refused until a copy ends for lack of load.
--control: r0s0 has a large disk and no budget. Needs root, for a tmpfs.
"""

import atexit
import ctypes
import os
import random
import time

from _common import *
from lib import Wire, give_up, new_id

libc = ctypes.CDLL(None)
if libc.unshare(0x20000) or libc.mount(None, b"/", None, 0x44000, None):
    give_up("it needs root, for a mount namespace")
ACCOUNTS, BUDGET = 36_000, 56
c = Ledger(
    account_memory="32MiB",
    id_memory="4MiB",
    retry_window_millis=5000,
    log_bytes="4MiB",
    part_bytes="256KiB",
    feed_bytes=0,
    witness_bytes="64MiB",
    copy_bytes_per_s="2MiB",
    replace_after_millis=2000,
    **CALM,
    **({} if CONTROL else {"disk_budget": f"{BUDGET}MiB"}),
)
os.mkdir(disk := c.dir + "/r0s0")
if libc.mount(b"tmpfs", disk.encode(), b"tmpfs", 0, b"size=%dm" % (1000 if CONTROL else BUDGET + 8)):
    give_up("no tmpfs")
atexit.register(libc.umount2, disk.encode(), 2)
c.up(0).whole()
wire = Wire(c, "r0s0", "issuer", timeout=20)
for first in range(0, ACCOUNTS, 100):
    requests = [(16, new_id(), first + n, 10**6, bytes(8) + os.urandom(750)) for n in range(100)]
    until(lambda requests=requests: all(it[0] == 1 for it in wire.many(requests)), 20, 0.01) or give_up("the accounts were not opened")
c.destroy("r1s0")
c.pay(7, 1) or give_up("no failover")
began = last = time.time()
gap = refused = 0
wire = Wire(c, "r0s0", "issuer", timeout=20)


def is_in():
    return "witness" not in c.log("r0s0").rpartition("serving in epoch")[2].partition("\n")[0]


for step in range(2000):
    time.sleep(max(0, began + step * 0.075 - time.time()))
    try:
        outcome = wire.many([(1, new_id(), 7, 1)] + [(17, new_id(), random.randrange(ACCOUNTS), 0, os.urandom(750)) for _ in range(100)])[0][0]
    except (OSError, EOFError):
        outcome, wire = 128, Wire(c, "r0s0", "issuer", timeout=20)
    gap = max(gap, time.time() - last)
    if outcome == 1:
        last = time.time()
    else:
        refused += 1
    if outcome == 1 and is_in() or time.time() > began + 150:
        break
verdict(
    is_in() and gap < 3,
    f"spare0 began {c.log('spare0').count('copying the checkpoint')} copies, and is in after {time.time() - began:.0f} s: {is_in()}; "
    f"its log was full: {'log is full' in c.log('spare0')}; {refused} payments failed, and none was approved for {gap:.1f} s",
)
