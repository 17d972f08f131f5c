"""LIM-8: a node's files stay within their budget. The feed's "take up to `feed_bytes`" (docs/internals/storage.md).

The archiver is away until the nodes refuse all but reads, as documented. Gateways then go on reading balances for 20 s.
The feed's files must stay within `feed_bytes`, to which this allows a tenth more. `--control` sends no reads.
"""

import threading
import time

from _stress import (
    mebibytes_in,
)
from lib import PatientWire, new_id
from small_ledger import CALM, CONTROL, Ledger, need, verdict

FEED_MIB = 1
c = Ledger(archive=True, feed_bytes=f"{FEED_MIB}MiB", **CALM).up(0).whole()
c.open(1, 10**12)
wire = PatientWire(c, "r0s0")


def is_refused():
    time.sleep(0.1)
    return all(it[0] == 65 for it in wire.many([(1, new_id(), 1, 1) for _ in range(1000)]))


def read():
    own = PatientWire(c, "r0s0")
    while time.time() < end:
        own.one(3, 0, 1)


need("the feed did not fill", is_refused, 60)
before, end = mebibytes_in(c.dir + "/r0s0/feed"), time.time() + 20
for _ in range(0 if CONTROL else 16):
    threading.Thread(target=read, daemon=True).start()
time.sleep(20.5)
after = mebibytes_in(c.dir + "/r0s0/feed")
verdict(after <= 1.1 * FEED_MIB, f"with feed_bytes of {FEED_MIB} MiB, the feed took {before:.2f} MiB when payments stopped, and {after:.2f} MiB 20 s later")
