"""One spare with a slow disk makes the healthy parent stop answering, again and again, before the split (SPLIT-3, SPLIT-5).

Steps: one shard, three spares, light load. The syncs of spare0 take 0.8 s. It only stands by, so nobody notices. Then `shard split --shard 0`.
A gateway pays every few milliseconds, and notes how long the parent takes. Only answers from before the split count.
Expected: "the parent never slows down for a split", and "until the change of epoch, a failure only delays the split".
Came: the parent seals for the recruits and waits for the slow one, gives up, and seals again with twice the wait, up to 1 s each time.
Routers answer `unknown` meanwhile. The child is then born with the slow replica, and some of the client's calls pass their deadline of 2 s.
With --control no disk is slow.
"""

import json
import os
import threading
import time

from _common import *

c = cluster(spares=3, crash_after=100).up(edges=0)
whole(c) or give_up("the cluster is not whole")
decided(c, [opening(5000)])
waits, stop = [], False


def pay():
    w = Wire(c, "r0s0", timeout=10)
    while not stop:
        t = time.time()
        outcome, (slot, _), _, _ = w.one(1, new_id(), 5000, 1)
        waits.append((time.time() - t, outcome, slot))
        time.sleep(0.003)


if not CONTROL:
    c.cli("fault", "disk", "spare0", "slow", "--micros", int(os.environ.get("SYNC_MICROS", "800000")), check=True)
p = load(c, 45, 500)
time.sleep(2)
payer = threading.Thread(target=pay, daemon=True)
payer.start()
time.sleep(1)
command = background(c, "shard", "split", "--shard", 0, "--json")
r = report(p)
stop = True
payer.join()
command.kill()
out = command.communicate()[0]
cut = next((json.loads(l)["splits"][0]["slot"] for l in out.splitlines() if l.startswith("{")), 2**64)
say("clockwork load:", {k: r[k] for k in ("decided", "refused", "unknown", "max_decided_ms")})
log = c.log("r0s0").split('event="split"')[0]
seals = log.count('event="sealed"') - 1
if "no frames from" in log:
    give_up("a replica of the parent was evicted, as the machine is too busy")
before = waits[: next((i for i, (_, outcome, slot) in enumerate(waits) if outcome == 1 and slot > cut), len(waits))]
long, undecided = [round(t, 2) for t, _, _ in before if t > 0.25], sum(outcome != 1 for _, outcome, _ in before)
verdict(
    not undecided and sum(long) < 0.6,
    f"the parent sealed {seals} times for its recruits; before the split {undecided} payments ended undecided at the router, "
    f"and the long waits were {long} s; over the whole run `clockwork load` had {r['refused']} refused and {r['unknown']} unknown",
)
