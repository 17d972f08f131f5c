"""A cluster of one shard without routers stops if its only member replica is cut off from the gateways and the other replica (FAULT-3).

Steps: r1s0 is killed, and the spare stands in. The machine of r0s0 then loses its paths to the gateways and to r1s0, which starts again.
The script stands for the gateways, and asks every entry point but r0s0.
Expected: r1s0 and the spare take over, as they reach each other, the gateways and the voters. With routers they do.
Came: r0s0 stays the only member replica, and nothing is decided.
--control: the cluster has routers, from which r0s0 is cut off too. It needs nft, in a network namespace of its own.
"""

from lib import give_up
from machines import CONTROL, World, until, verdict

routers = [4, 5] if CONTROL else []
calm = {"crash_after": 3000, "hung_after": 5000, "evict_slow_replicas": "false", "replace_after_millis": 600_000}
w = World([1, 2], spares=[3], routers=routers, voters=[1, 2, 3], **calm).up()
w.open(7, 1000)
w.kill("r1s0")
if not w.pay(7, 1, seconds=30) or not until(lambda: w.shard()["witnesses"] == ["spare0"], 30):
    give_up("no witness stood in")
w.cut([pair for other in (2, *routers) for pair in ((1, other), (other, 1))])
w.start("r1s0")
after = w.pay(7, 1, seconds=20, via=[name for name in w.entries() if name != "r0s0"])
w.say(w.cli("status").stdout)
verdict(not after, f"with one machine partly cut off, a payment got {after[0] if after else 'no decision in 20 s'}")
