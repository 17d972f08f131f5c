"""A payment that the previous release has refused is debited when its log is replayed by this release, and nothing notices (CORE-9, CORE-1, UP-2).

A cluster of 0.5 with a router of its own, which alone runs this release, as when the nodes have gone back first.
  1. A gateway sends an authorization of 100 whose merchant's name is there but empty, and an issuer a transfer of 50 and what only the new rules take.
  2. Each node in turn is given this release, with SIGTERM. No request for that account is sent meanwhile.

Expected: the balance agrees with the answer.
Came, from 0.2, which answered `invalid`: it is 900, and the feed has no such payment. `wait` exits 0 after each node, and no log has an error.
So released logs have these bytes under rules 7 with either outcome, and no change to the ledger alone is right for both.
--control: the request has the currency 1000 instead, which is invalid for both releases.
"""

import os
import signal
import struct
import sys
import time

from _common import *
from lib import OUT, Cluster, Wire, give_up, new_id
from new_rules import try_new_rules
from stored import previous_program

OLD = previous_program()
c = Cluster(OLD, 21000, spares=1, routers=1, voters=3, crash_after=1000).up(edges=0)
c.cli("open", "--account", 1, "--balance", 1000, "--currency", 978, check=True)


def upgrade(name):
    c.sig(name, signal.SIGKILL if name in c.routers else signal.SIGTERM)
    c.procs[name].wait(30)
    c.bin = os.path.abspath(sys.argv[1])
    c.start(name)
    code = c.cli("wait", "--seconds", 30).returncode
    time.sleep(1.5)
    return code


if upgrade("router0"):
    give_up("the router did not come back")
annotations = struct.pack("<BH", 1, 1000) if CONTROL else struct.pack("<BHB", 1, 978 | 1 << 14, 0)
outcome = Wire(c, "router0").one(65, new_id(), 1, 100, annotations)[0]
c.cli("open", "--account", 2, "--balance", 0, "--currency", 978, check=True)
transferred = 50 * (Wire(c, "router0", "issuer", timeout=10).one(33, new_id(), 1, 50, struct.pack("<Q", 2))[0] in (1, 128))
try_new_rules(c, "router0")
codes = [upgrade(name) for name in c.nodes]
errors = sum("ERROR" in c.log(name) for name in c.nodes)
read, _, balance, _ = Wire(c, "router0").one(3, 0, 1)
debits = sum(it["kind"] == "authorize" for it in c.feed())
verdict(
    (read, balance) != (1, (900 if outcome == 1 else 1000) - transferred),
    f"the payment got {OUT[outcome]}; after the upgrade the balance is {balance} and the feed has {debits} payments; `wait` exited {codes}, and {errors} nodes logged an error",
)
