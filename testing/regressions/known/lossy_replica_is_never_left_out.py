"""A replica whose link loses bursts, but is never quite silent, stops its shard although a spare stands by (FAULT-3; seed 5200001001).

Steps: two replicas, a spare and three voters, with slots of 5 ms, an `mtu` of 640 and `evict_slow_replicas = false`. r1s0's links get 4 ms of delay, and
lose 8 datagrams in a row, again and again, with 3 ms between (`clockwork fault network`). For 60 s, gateways send batches of 30 payments to both nodes,
and another sends single payments to r0s0, which is healthy.

Expected: the shard goes on, with r1s0 or with the witness. No 10 s pass without an approval.
Came: r1s0 stays a member, or is taken back at once, and nothing is approved for 13 to 50 s at a time.
--control: r1s0 loses every datagram, and is evicted.
"""

import itertools
import threading
import time

from _common import *
from lib import Wire, new_id

fault = ["--burst-length", 8, "--burst-every-millis", 3, "--delay-micros", 4000]
c = Ledger(id_memory="128MiB", witness_bytes="256MiB", slot_micros=5000, mtu=640, loss_bound=1, evict_slow_replicas="false").up(0).whole()
c.open(7, 10**9)
c.cli("fault", "network", "r1s0", *(["--loss-percent", 100] if CONTROL else fault), check=True)
times = [began := time.time()]


def gateway(node, batch, seconds):
    while time.time() < began + seconds:
        try:
            wire = Wire(c, node, "issuer", timeout=3)
            while time.time() < began + seconds:
                if any(it[0] == 1 for it in wire.many([(1, new_id(), 7, 1) for _ in range(batch)])):
                    times.append(time.time())
                time.sleep(0.02)
        except (OSError, EOFError):
            time.sleep(0.05)


threads = [threading.Thread(target=gateway, args=it) for it in [("r0s0", 1, 60)] + [(n, 30, 60) for n in c.nodes * 2]]
for it in threads:
    it.start()
if until(lambda: time.time() - times[-1] > 8, 59):
    print(c.cli("status").stdout)
for it in threads:
    it.join()
times = sorted(times + [time.time()])
gap, at = max((b - a, a - began) for a, b in itertools.pairwise(times))
shard = c.shard()
print(*c.log("r0s0").splitlines()[-6:], *c.log("r1s0").splitlines()[-3:], sep="\n")
verdict(gap < 10, f"nothing was approved for {gap:.1f} s, from second {at:.0f} on; epoch {shard.get('epoch')} has {shard.get('members')}")
