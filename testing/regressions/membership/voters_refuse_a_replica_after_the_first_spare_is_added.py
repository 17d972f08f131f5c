"""A cluster that got its first spare while it ran cannot fail over to a node that has another shard's place.

Steps: two shards of two replicas begin without a spare. `spares add` gives them one, as docs/operating/spares.md advises, and says that
nothing needs a restart. r0s0 hands over to the spare and returns as a spare. r0s1 hands over to r0s0 and returns as a spare.
`clockwork wait` ends. Then the process r1s1 is killed. All three voters run.
Expected (FAULT-3, SPARE-5, SPARE-9): shard 1 goes on with r0s0 and a witness.
Came: the voters drop every swap of r0s0, and shard 1 answers nothing until r1s1 is back or the voters are restarted.
The control restarts the voters after `spares add`.
"""

import time

from lib import give_up
from machines import *

w = World([1, 2, 3, 4], voters=[6, 7, 8], options=["--accept-weaker", "stops-without-spares"], min_copies=2).up()
accounts = range(1, 17)
for account in accounts:
    w.open(account, 1000)


def change(*command):
    if w.run(*command).returncode:
        give_up(f"{command} failed")
    w.name_machines()
    w.hand_out()
    time.sleep(1)
    w.boot(*w.machines())
    if w.run("wait", "--seconds", 30).returncode:
        give_up("the cluster is not whole")


change("spares", "add", "--hosts", host(5))
if CONTROL:
    change("restart", "voters")
change("drain", "r0s0", "--hand-over")
change("drain", "r0s1", "--hand-over")
time.sleep(2)
if sorted(w.shard(1)["members"]) != ["r0s0", "r1s1"] or not w.shard(1)["standbys"]:
    give_up(f"shard 1 is {w.shard(1)}")
if not all(w.pay(account, 1) for account in accounts):
    give_up("no payments before the fault")
w.kill("r1s1")
served = all(w.pay(account, 1, seconds=30) for account in accounts)
print(w.cli("status").stdout)
verdict(
    not served,
    "every account was served after r1s1 was killed"
    if served
    else "shard 1 answered nothing for 30 s after one replica was killed, with all voters up and a spare standing by",
)
