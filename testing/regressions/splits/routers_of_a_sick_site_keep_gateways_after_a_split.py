"""After a split, the routers of a sick site no longer send their gateways elsewhere (SITE-5).

Steps: three sites, with a node and a router in east and in west, and a spare in each site. Split the shard: the child gets two of the three sites.
Then one of east and west, if possible one without a replica of the child, loses 10% of its packets to and from the other sites.
Expected: every shard leaves that site, and its router stops serving within a few seconds, as it does without a split (--control).
Came: the parent leaves the site, and no shard has a member there, but the router serves on.
"""

import time

from _common import *

SITES = {
    "east": ["127.0.0.10", "127.0.0.150", "127.0.0.102", "127.0.0.2"],
    "west": ["127.0.0.11", "127.0.0.151", "127.0.0.103", "127.0.0.3"],
    "north": ["127.0.0.100", "127.0.0.101", "127.0.0.4"],
}
plain = Cluster.cli
Cluster.cli = lambda s, *a, **k: plain(
    s, *a, *([x for n, h in SITES.items() for x in ("--site", n + "=" + ",".join(h))] if a[0] == "init" else []), **k
)
c = cluster(spares=4, routers=2, slot_micros=2000).up(edges=0)
whole(c) or give_up("the cluster is not whole")
child = [] if CONTROL else split(c, "--shard", 0)[0]["replicas"]
whole(c) or give_up("the cluster is not whole")
site = min(["east", "west"], key=lambda s: any(c.address(n, "frames")[0] in SITES[s] for n in child))
node, router = {"east": ("r0s0", "router0"), "west": ("r1s0", "router1")}[site]
p = load(c, 30)
time.sleep(3)
inside, outside = ",".join(SITES[site]), ",".join(h for s in SITES if s != site for h in SITES[s])
nft(*[f"ip saddr {{ {a} }} ip daddr {{ {b} }} numgen random mod 100 < 10 drop" for a, b in [(inside, outside), (outside, inside)]])
time.sleep(6)
left = serves = 0
for _ in range(100):
    if not c.ready(node):
        left += 1
        serves += c.ready(router)
    time.sleep(0.2)
r = report(p)
say({k: r[k] for k in ("decided", "refused", "unknown", "p99_ms", "max_ms")})
if left < 50:
    give_up(f"the parent did not leave the sick site ({left} of 100 looks)")
verdict(serves < left / 2, f"{site} is sick, and {node} was out in {left} of 100 looks over 20 s; {router} served in {serves} of those")
