"""A replica whose disk is slow only for checkpoints throttles its shard, and is not left out although a spare stands by (SPARE-7, FAULT-3).

Steps: each read or write of a checkpoint's file takes 1.5 s on r0s0, which is too short to count as hung. Its log syncs at once.
An issuer rewrites 500 profiles of 4 KiB a second.
Expected: r0s0 makes way for the witness, and the load goes on.
Came: r0s0 stays a member, and once its log is nearly full, under half of the load is decided.
--control: the disk is not slow.
"""

import os
import time

from _operating import CONTROL, Ledger, verdict
from lib import Wire, new_id, reach

RATE, SECONDS = 500, 30
c = Ledger(feed_bytes=0, witness_bytes="256MiB", replace_after_millis=300_000)
points = c.points("r0s0")
c.up(0).whole()
accounts = range(1, 1 + RATE // 10)
c.settle([(16, new_id(), account, 0, bytes(8 + 4096)) for account in accounts])
slow = points.trap("disk-read", "disk-write", where="/(parts|scratch)/", action=lambda *_: time.sleep(0 if CONTROL else 1.5))
began, decided = time.time(), [0] * SECONDS
while (elapsed := time.time() - began) < SECONDS:
    try:
        answers = Wire(c, "r1s0", "issuer").many([(17, new_id(), account, 0, os.urandom(4096)) for account in accounts])
        decided[int(elapsed)] += sum(answer[0] == 1 for answer in answers)
    except (OSError, EOFError):
        pass
    time.sleep(max(0, began + elapsed + 0.1 - time.time()))
reach(slow, 0)
print("decided in each second:", decided)
c.run("status")
starved = sum(count < RATE / 2 for count in decided)
verdict(starved <= 8, f"for {starved} of {SECONDS} s, under half of the load was decided; r0s0 is ready: {c.ready('r0s0')}")
