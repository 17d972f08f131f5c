"""`migrate` gives every replica the state of a faulty one, although the sound folder's checkpoint of the same slot has another digest (MIG-4, MIG-1, CHG-11).

Steps: under 0.1 one bit of an idle account's balance flips in r0s0. The next checkpoint keeps it. The cluster is killed and migrated, as migrating.md says.
Expected: a refusal that changes nothing, as for differing histories. The old program would stop that shard until an operator has chosen.
Came: exit 0. Both replicas have the wrong balance, `status` and `wait` pass, and the only sound copy is overwritten.
Cause: crates/legacy/src/settle.rs:400 calls `compare` only after an entry, never at the start (line 391). So it misses the usual case, in which the
replicas' checkpoints are of the same slot. It was not tried on release 0.3.
--control: the bit flips in r1s0, whose checkpoint is not the one that is replayed. Needs CLOCKWORK_C86CC828, and the right to write to the memory of its own child.
"""

import os
import re
import sys
import time

from _operating import CONTROL, Ledger, need, opening, verdict
from lib import give_up, new_id
from memory import flip

BALANCE = 0x2A5B6C7
c = Ledger(os.environ.get("CLOCKWORK_C86CC828") or give_up("it needs CLOCKWORK_C86CC828"), voters=1, checkpoint_every=4096).up(0)
c.settle([opening(1, BALANCE + 1), opening(2, 1000)])
c.ask(1, new_id(), 1, 1)
flip(c.procs["r1s0" if CONTROL else "r0s0"].pid, BALANCE, BALANCE | 1 << 26)


def checkpoints_differ():
    try:
        c.settle([(2, new_id(), 2, 1)], 1)
    except TimeoutError:
        pass
    found = [re.search(r"checkpoint +at slot (\d+).*state's digest is (\w+)", c.cli("inspect", f"{c.dir}/{n}").stdout) for n in c.nodes]
    return all(found) and found[0][1] == found[1][1] and found[0][2] != found[1][2] and [it.groups() for it in found]


print("the checkpoints:", need("the checkpoints do not differ", checkpoints_differ, 60))
c.kill_all()
c.bin = os.path.abspath(sys.argv[1])
if c.run("migrate").returncode:
    verdict(True, "it refused")
c.reread()
c.up(0).whole()
time.sleep(1)
balance, code = c.ask(3, 0, 1)[2], c.cli("status").returncode
verdict(balance == BALANCE, f"the last answer gave {BALANCE}, the migrated cluster gives {balance}, and `status` exits {code}")
