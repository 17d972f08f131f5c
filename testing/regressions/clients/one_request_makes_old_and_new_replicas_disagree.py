"""During an upgrade, one request of a gateway makes the replicas disagree, and the shard answers nothing more.

Steps: a cluster of release 0.5 with a spare. Upgrade the voters and r0s0, so that the shard has one replica of each release. With a gateway's certificate, send r0s0 an
authorization whose merchant's name is there but empty. With --exception, send instead an exception (kind 57) whose reason is 71. Send a transfer too, and what only the new rules take. Then pay at both nodes for 10 s.
Expected (UP-1, UP-2, CORE-2): both releases decide it alike, and payments go on.
Came, beside 0.2: the new replica carries it out, and the old one calls it invalid. "the replicas of shard 0 disagree, so it answers nothing more".
Control: the name is "x", or the reason 21.
"""

import struct
import sys

from _common import *
from new_rules import try_new_rules

control = "--control" in sys.argv
c = Cluster(OLD, 21000, spares=1, voters=3, crash_after=1000).up(edges=0)
c.cli("open", "--account", 1, "--balance", 1000, "--currency", 978, check=True)
for name in c.voters + ["r0s0"]:
    run_with(c, name, sys.argv[1]) or give_up(f"{name} did not come back")
if "--exception" in sys.argv:
    odd = 57, new_id(), 1, 0, struct.pack("<qBBqQB16sB", 5, 101, 1, 0, 0, 21 if control else 71, b"", 0)
else:
    odd = 65, new_id(), 1, 100, annotations(True)[:-1] + b"\1x" if control else annotations(True)
first, outcomes = Wire(c, "r0s0", timeout=10).one(*odd)[0], set()
try_transfer(c, "r0s0")
try_new_rules(c, "r0s0")
for _ in range(10):
    time.sleep(1)
    outcomes = {OUT[Wire(c, node, timeout=10).one(1, new_id(), 1, 1)[0]] for node in c.nodes}
    if "ok" in outcomes:
        break
print(*[line for line in c.log("r0s0").splitlines() if "disagree" in line][:1])
print(f"the request got {OUT[first]}; later payments got {outcomes}")
sys.exit(0 if "ok" in outcomes else 1)
