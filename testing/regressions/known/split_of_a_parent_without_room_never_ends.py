"""A split never ends under a steady load, if the parent's `disk_budget` leaves no room for a backlog (SPLIT-1, SPLIT-4; seeds 5200000669 and 5200000851).

Steps: a nearly full shard, whose `disk_budget` is what its settings need. A steady load of 1 MB a second rewrites profiles, and copies go at 2 MiB a second.
`shard split` passes its checks, and gets 120 s. One copy takes 14 s.

Expected: the split ends while payments go on, or the command says beforehand that the parent lacks room.
Came: the spares copy again and again, and the command waits.
--control: there is no `disk_budget`.
"""

import os
import random
import subprocess
import time

from _common import *
from lib import Wire, give_up, log_to, new_id

ACCOUNTS = 36_000
c = (
    Ledger(
        spares=3,
        account_memory="32MiB",
        id_memory="4MiB",
        retry_window_millis=5000,
        log_bytes="4MiB",
        part_bytes="256KiB",
        feed_bytes=0,
        copy_bytes_per_s="2MiB",
        **CALM,
        **({} if CONTROL else {"disk_budget": "56MiB"}),
    )
    .up(0)
    .whole()
)
wire = Wire(c, "r0s0", "issuer", timeout=20)
for first in range(0, ACCOUNTS, 100):
    requests = [(16, new_id(), first + n, 10**6, bytes(8) + os.urandom(750)) for n in range(100)]
    until(lambda requests=requests: all(it[0] == 1 for it in wire.many(requests)), 20, 0.01) or give_up("the accounts were not opened")
log, began = log_to(c.dir + "/split.log"), time.time()
c.procs["split"] = split = subprocess.Popen([c.bin, "shard", "split", "--shard", "0", "--cluster", c.file], stdout=log, stderr=log)
for step in range(1600):
    time.sleep(max(0, began + step * 0.075 - time.time()))
    try:
        wire.many([(17, new_id(), random.randrange(ACCOUNTS), 0, os.urandom(750)) for _ in range(100)])
    except (OSError, EOFError):
        wire = Wire(c, "r0s0", "issuer", timeout=20)
    if split.poll() is not None or time.time() > began + 120:
        break
verdict(
    split.poll() == 0 or "nothing was changed" in c.log("split") and not CONTROL,
    f"after {time.time() - began:.0f} s the command's exit code is {split.poll()}, "
    f"and the spares have begun {[c.log(n).count('copying the checkpoint') for n in c.spares]} copies",
)
