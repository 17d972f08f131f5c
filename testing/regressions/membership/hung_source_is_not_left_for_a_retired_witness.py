"""After two evictions, one hung disk stops a shard for over a minute, although the others have everything (SPARE-4, FAULT-3).

Steps: r1s0 is down while the log laps. Its witness is paused, so the other spare stands in. r1s0 returns, and begins to copy r0s0.
The disk of r0s0 hangs, and the first witness resumes. The folder of r1s0 and the two witnesses' stretches are a whole copy.
Expected: r1s0 takes over within seconds, as it does if r0s0 is killed.
Came: it stays at "copying from r0s0, 0 B", and the shard serves nothing. In a longer run r1s0 went back to its files after 75 s, for an unknown reason.
Cause: `needless_hung_sources` counted only a witness that is a member,
but the one that continues the replica's log is retired. Release 0.3 stalled for 49 and 78 s.
--control: r0s0 is killed instead.
"""

import os
import signal
import time

from _operating import CONTROL, Ledger, need, verdict, words
from lib import new_id, reach


def fill(first, count):
    for start in range(first, first + count, 500):
        c.settle(
            [
                (16, new_id(), start + n, 10**6, bytes(8) + os.urandom(750))
                for n in range(500)
            ]
        )


c = Ledger(
    spares=2,
    log_bytes="4MiB",
    part_bytes="256KiB",
    witness_bytes="128MiB",
    copy_bytes_per_s="512KiB",
    replace_after_millis=20_000,
)
source, joiner = c.points("r0s0"), c.points("r1s0")
c.up(0).whole()
fill(0, 1000)
c.kill("r1s0")
fill(1000, 9000)
witness = c.status()["shards"][0]["witnesses"][0]
c.sig(witness, signal.SIGSTOP)
need("the other spare did not stand in", lambda: c.status()["shards"][0]["witnesses"] not in ([], [witness]))
fill(10_000, 500)
copying = joiner.trap("event-copying")
c.start("r1s0")
reach(copying)
if CONTROL:
    c.kill("r0s0")
else:
    reach(source.trap("disk-read", "disk-write", "disk-sync", "disk-create", "disk-rename", "disk-remove"))
copying.release()
c.sig(witness, signal.SIGCONT)
began = time.time()
time.sleep(1)
try:
    c.settle([(1, new_id(), 7, 1)], 30)
except TimeoutError:
    verdict(
        False, "no payment in 30 s: " + words(c.cli("status")).partition("shard 0 ")[2]
    )
verdict(True, f"a payment was decided after {time.time() - began:.1f} s")
