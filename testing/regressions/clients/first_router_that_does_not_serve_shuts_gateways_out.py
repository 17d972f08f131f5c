"""A first router that runs before the nodes have the new cluster file still shuts new gateways out (the fix of first-routers-shut-gateways-out).

Steps: a cluster without routers, with a cluster file on each machine. Run `routers add`. The file reaches the gateway's host and the routers'
hosts, where the routers are started, but not yet the nodes' hosts. The journal says that hosts may get the file in any order. Make a payment.
Expected: it is approved, as both nodes serve, and "a gateway uses the nodes until a router has served it".
Came: it is approved while the routers are down, and `unavailable` from when they run until the nodes have the file.
Cause: crates/client/src/gateway/mod.rs, manage_fallback. Only a broken or silent link counts as absent, and not a router that greets but does not serve.
Control: the nodes get the file before the routers start.
"""

import time

from lib import give_up
from machines import CONTROL, World, host, verdict

w = World(nodes=[1, 2], spares=[3], crash_after=700).up()
w.open(1, 1000)
if w.run("routers", "add", "--hosts", f"{host(4)},{host(5)}").returncode:
    give_up("the routers were not added")
w.name_machines()
pay = ("authorize", "--account", 1, "--amount", 1)
if w.run(*pay).returncode:
    give_up("the nodes took no payment while the routers were down")
w.hand_out(*(w.machines() if CONTROL else (4, 5)))
w.boot(4, 5)
time.sleep(6)
codes = [w.run(*pay).returncode for _ in range(3)]
direct = w.pay(1, 1, via=["r0s0"]) or give_up("the nodes do not serve")
verdict(any(codes), f"with the routers running, `authorize` exits {codes}, and a payment sent straight to a node is {direct[0]}")
