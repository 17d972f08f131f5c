"""Three whole replicas are up and ready, but their shard never serves, as one is recruited for the place of another (SPARE-4, FAULT-3, SPARE-5).

Steps: three replicas, two spares and five voters. r1s0 is destroyed, and r2s0 is paused. Both spares stand in, their logs fill, and they are recruited
for the places of r1s0 and r2s0. While they copy, r2s0 wakes and r0s0 is destroyed. So two machines are destroyed, after one false eviction.

Expected: service resumes by itself. r2s0 kept running, and three machines and all voters remain.
Came: r2s0 and both recruits have every entry, and are `ready`. The shard "has fewer than min_copies" for ever, as spare1 is never given r0s0's place.
--control: r0s0 is destroyed once the shard has three replicas again.
"""

import os
import signal
import time

from _common import *
from lib import Wire, give_up, new_id

c = (
    Ledger(replicas=3, spares=2, voters=5, log_bytes="8MiB", witness_bytes="16MiB", copy_bytes_per_s="1MiB", replace_after_millis=15000, **CALM)
    .up(0)
    .whole()
)
c.open(7, 1000)
wire = Wire(c, "r0s0", "issuer", timeout=10)
for first in range(100, 2100, 20):
    wire.many([(16, new_id(), first + n, 0, bytes(8) + os.urandom(4096)) for n in range(20)])
c.destroy("r1s0")
c.sig("r2s0", signal.SIGSTOP)
need(
    "two witnesses did not stand in",
    lambda: c.pay(7, 1, via=["r0s0"]) and c.log("r0s0").rpartition("serving in epoch")[2].partition("\n")[0].count("witness") == 2,
)


def fill():
    wire.many([(17, new_id(), 100, 0, os.urandom(4096)) for _ in range(20)])
    return all("copying the checkpoint" in c.log(n) for n in c.spares)


until(fill, 30, 0) or give_up("the spares were not recruited")
say("both spares copy; a payment gets", c.pay(7, 1, via=["r0s0"], seconds=1))
c.sig("r2s0", signal.SIGCONT)
if CONTROL:
    need("the shard did not get three replicas", lambda: c.shard().get("witnesses") == [], 90)
c.destroy("r0s0")
time.sleep(2)
after = c.pay(7, 1, seconds=75)
print(c.cli("status").stdout)
verdict(after, f"with r2s0, both spares and all voters up, a payment got {after[0] if after else 'no decision in 75 s'}")
