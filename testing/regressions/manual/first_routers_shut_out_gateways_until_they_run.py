"""Adding the first routers by the runbook's steps refuses payments from step 2 until step 3 is done (CHG-3, CHG-6).

Steps: a cluster without routers serves an edge. Do steps 1 and 2 of "Add or remove routers": `routers add`, and copy the file. While the
new hosts are being set up, pay from the command line, as a gateway that starts now. Then take each node out and back in turn, and
pay through the edge that has run all along.
Expected: "None of them interrupts payments". Both nodes serve, and their built-in routers still take gateways.
Came: the new gateway is refused as `unavailable`. Once its node has left, the running edge refuses every payment,
although the other node serves, and goes on refusing when both are back.
The control starts the routers at once.
"""

import signal
import time

from _common import *
from lib import give_up

c = Deployed().begin()
c.start("edge0")
time.sleep(2)
c.cli("open", "--account", 1, "--balance", 10**6, check=True)
pay = lambda: c.call("POST", "1/authorizations", {"amount": 1})["outcome"]
until(lambda: pay() == "ok", 10) or give_up("the edge does not serve")
c.cli("routers", "add", "--hosts", "127.0.0.20,127.0.0.21", check=True)
if CONTROL:
    c.start("router0")
    c.start("router1")
time.sleep(3)
fresh = c.cli("authorize", "--account", 1, "--amount", 1).returncode
running = [pay()]
for node in c.nodes:
    c.sig(node, signal.SIGTERM)
    until(lambda node=node: c.procs[node].poll() is not None, 5)
    c.kill(node)
    time.sleep(1)
    running.append(pay())
    c.start(node)
    c.wait() or give_up("a node did not come back")
    time.sleep(3)
    running.append(pay())
verdict(
    fresh == 0 and set(running) == {"ok"},
    f"a new gateway exits {fresh}; the running edge answered {running} (before, and with each node out and back)",
)
