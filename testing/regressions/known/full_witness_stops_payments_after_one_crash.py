"""One crashed replica stops its shard once the witness is full, if no spare has room for a replica (FAULT-3).

Steps: the only spare is `witness_only`, and r1s0 is killed. Profiles are written until the witness is full, or for four times its size.
Expected: payments go on, as `min_copies` machines and all voters remain.
Came: the shard refuses them until r1s0 is back, or an operator gives its disk up.
--control: the operator gives that disk up at once.
"""

import os
import re
from contextlib import suppress

from _common import CALM, CONTROL, Ledger, need, verdict
from lib import Wire, give_up, new_id

WITNESS_MIB = 8
c = Ledger(log_bytes="8MiB", witness_bytes=f"{WITNESS_MIB}MiB", replace_after_millis=3000, **CALM)
c.text = re.sub(r"(\[spares\.\w+\]\n)", r"\1witness_only = true\n", c.text)
c.prepend("")
c.up(0).whole()
c.open(7, 1000)
need("no account with a profile", lambda: c.ask(16, new_id(), 100, 0, bytes(4104)))
c.kill("r1s0")
need("no witness stood in", lambda: c.pay(7, 1))
if CONTROL and c.run("recover", "give-up", "r1s0", "--risk-acknowledged-answers").returncode:
    give_up("the disk was not given up")
left = 4 * WITNESS_MIB * 256


def write():
    """Returns whether the stage is set."""
    global left
    with suppress(OSError, EOFError):
        wire = Wire(c, "r0s0", "issuer")
        while left > 0 and all(it[0] == 1 for it in wire.many([(17, new_id(), 100, 0, os.urandom(4096)) for _ in range(20)])):
            left -= 20
    return left <= 0 or not c.pay(7, 1)


need("the profiles were not written", write, 120)
after = c.pay(7, 1, seconds=5)
print(c.cli("status").stdout)
verdict(after, f"with a replica, a witness and all voters up, a payment got {after[0] if after else 'no decision in 15 s'}")
