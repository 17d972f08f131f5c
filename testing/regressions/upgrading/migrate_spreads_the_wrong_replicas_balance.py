"""`migrate` gives every replica the state of a faulty one, although the sound folder's checkpoint of the same slot has another digest (MIG-4, MIG-1, CHG-11).

Steps: under 0.1 one bit of an idle account's balance flips in r0s0. The next checkpoint keeps it. The cluster is killed and migrated, as upgrading.md says.
Expected: a refusal that changes nothing, as for differing histories. The old program would stop that shard until an operator has chosen.
Came: exit 0. Both replicas have the wrong balance, `status` and `wait` pass, and the only sound copy is overwritten.
Cause: crates/legacy/src/settle.rs:400 calls `compare` only after an entry, never at the start (line 391). So it misses the usual case, in which the
replicas' checkpoints are of the same slot. It was not tried on release 0.3.
"""

import re
import time

from _operating import Ledger, need, opening, verdict
from lib import give_up, new_id
from memory import flip
from stored import stored

BALANCE = 0x2A5B6C7


def checkpoints_differ(old):
    try:
        old.settle([(2, new_id(), 2, 1)], 1)
    except TimeoutError:
        pass
    found = [re.search(r"checkpoint +at slot (\d+).*state's digest is (\w+)", old.cli("inspect", f"{old.dir}/{n}").stdout) for n in old.nodes]
    return all(found) and found[0][1] == found[1][1] and found[0][2] != found[1][2] and [it.groups() for it in found]


def recipe(old):
    old.up(0).settle([opening(1, BALANCE + 1), opening(2, 1000)])
    old.ask(1, new_id(), 1, 1)
    flip(old.procs["r0s0"].pid, BALANCE, BALANCE | 1 << 26)
    return need("the checkpoints do not differ", lambda: checkpoints_differ(old), 60)


c, checkpoints = stored("0.1", recipe, Ledger, voters=1, checkpoint_every=4096)
print("the checkpoints:", checkpoints)
if (run := c.run("migrate")).returncode:
    verdict(True, "it refused") if "different histories" in run.stderr else give_up("`migrate` failed")
c.reread()
c.up(0).whole()
time.sleep(1)
balance, code = c.ask(3, 0, 1)[2], c.cli("status").returncode
verdict(balance == BALANCE, f"the last answer gave {BALANCE}, the migrated cluster gives {balance}, and `status` exits {code}")
