"""`replica add` lets a child take its only witness for a replica, and one crash then stops that child (FAULT-3, CHG-3).

Steps: two replicas and three spares, as splitting.md advises. Split. `replica add` with no further spare. Kill one of the child's replicas.
Expected: `replica add` refuses for want of a spare, as it means to, or the child goes on through one crash, as it did with two replicas.
Came: the command succeeds without a warning. The child takes the third spare, its `min_copies` rises to 3, and one crash stops its accounts.
With --control there is no `replica add`.
"""

import time

from _common import *

c = cluster(spares=3, voters=5, slot_micros=2000).up(edges=0)
whole(c) or give_up("the cluster is not whole")
accounts = range(1, 201)
decided(c, [opening(a) for a in accounts])
child, said = split(c, "--shard", 0)[0]["replicas"], "without `replica add`"
if not CONTROL:
    r = run(c, "replica", "add", "--hosts", "127.0.0.30")
    said = f"`replica add` exited with {r.returncode}, and warned {r.stderr!r}"
    if r.returncode == 0:
        reread(c)
        c.nodes.append("r2s0")
        c.start("r2s0")
        c.wait(c.nodes + c.spares, 20)
time.sleep(2)
c.kill(child[0])
n = sum(x[0] != 1 for x in decided(c, [(1, new_id(), a, 1) for a in accounts], 15))
verdict(n == 0, f"{said}; after one crash {n} of 200 accounts got no decision in 15 s")
