"""Two destroyed machines and one pause stop a shard of three replicas for good, although two replicas, a spare and all voters are up (SPARE-4, FAULT-3, SPARE-8).

Steps: three replicas, five voters, and two spares that are `witness_only`. r0s0 is destroyed, and a spare stands in. It is paused, and the other
takes over. Profiles are written until the logs have gone round. The second witness is destroyed, and the first wakes.
The replicas' `disk_budget` is just what their settings need.

Expected: service resumes by itself.
Came: the spare raises `stretch_stranded`, and nothing is decided, also long after `replace_after_millis`.
--control: the first witness is not paused, and is destroyed in the other's place.
"""

import os
import re
import signal
import time

from _common import *
from lib import Wire, new_id

c = Ledger(
    replicas=3,
    spares=2,
    voters=5,
    log_bytes="8MiB",
    witness_bytes="64MiB",
    id_memory="4MiB",
    account_memory="4MiB",
    disk_budget="33MiB",
    replace_after_millis=10000,
    **CALM,
)
c.text = re.sub(r"(\[spares\.\w+\]\n)", r"\1witness_only = true\n", c.text)
c.prepend("")
c.up(0).whole()
c.open(7, 1000)
c.ask(16, new_id(), 100, 0, bytes(4104))


def witnesses():
    return c.pay(7, 1, via=["r1s0"]) and re.findall(r"spare\d", c.log("r1s0").rpartition("serving in epoch")[2].partition("\n")[0])


c.destroy("r0s0")
(first,) = need("no witness stood in", witnesses)
(second,) = set(c.spares) - {first}
wire = Wire(c, "r1s0", "issuer", timeout=10)


def write(mib):
    for _ in range(mib * 13):
        wire.many([(17, new_id(), 100, 0, os.urandom(4096)) for _ in range(20)])


write(10)
if not CONTROL:
    c.sig(first, signal.SIGSTOP)
    need("the other did not take over", lambda: witnesses() == [second])
write(30)
say("the witness is", witnesses())
c.destroy(first if CONTROL else second)
c.sig(first, signal.SIGCONT)
time.sleep(2)
after = c.pay(7, 1, seconds=40)
print(c.cli("status").stdout)
say("stretch_stranded was raised:", "stretch_stranded" in c.log(first))
verdict(after, f"with two replicas, a spare and all voters up, a payment got {after[0] if after else 'no decision in 40 s'}")
