"""A split goes ahead onto spares that no router reaches, and half of the accounts stop (SPLIT-5, SPLIT-1).

Steps: two routers, one shard, three spares. The path between the routers and the spares is cut, as by a firewall that new hosts are missing
from. Payments are unaffected, and `clockwork wait` succeeds. Then `clockwork shard split --shard 0`.
Expected: the split is refused or delayed, or else every account is still served.
Came: the command exits with 0, and every request for the child's accounts is `unavailable` for as long as the cut lasts. It cannot be undone.
With --control nothing is cut.
"""

import time

from _common import *

c = cluster(spares=3, routers=2, slot_micros=2000).up(edges=0)
accounts = range(1, 201)
decided(c, [opening(a) for a in accounts])
routers, spares = [",".join(c.address(n, "frames")[0] for n in names) for names in (c.routers, c.spares)]
if not CONTROL:
    nft(*[f"ip saddr {{ {a} }} ip daddr {{ {b} }} drop" for a, b in [(routers, spares), (spares, routers)]])
missed = lambda: sum(x[0] != 1 for x in decided(c, [(1, new_id(), a, 1) for a in accounts], 20))
time.sleep(2)
waited = run(c, "wait", "--seconds", 15).returncode
if missed():
    give_up("payments fail before the split")
code = run(c, "shard", "split", "--shard", 0, "--seconds", 20).returncode
n = missed()
verdict(n == 0, f"`wait` exited with {waited} and `shard split` with {code}; {n} of 200 accounts then got no decision from any router in 20 s")
