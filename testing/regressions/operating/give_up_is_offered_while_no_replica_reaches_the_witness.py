"""`give-up` advises its flag for a shard that has only a witness left, although no epoch can come (STAT-6).

Steps: r1s0 dies, and the spare stands in. r0s0 dies too, and r1s0 starts with an empty folder. The operator gives up the disk of r0s0.
Expected: the command says at once that this does not end the wait.
Came: it advises its flag.
"""

import shutil

from _operating import Ledger, need, opening, verdict, words

c = Ledger().up(edges=0).whole()
c.kill("r1s0")
c.ask(*opening(1, 1000))
c.kill("r0s0")
shutil.rmtree(c.dir + "/r1s0")
c.start("r1s0")
need(
    "the shard does not wait",
    lambda: "catch up with its witness" in words(c.cli("status")),
)
run = c.run("recover", "give-up", "r0s0")
verdict(
    "does not end that wait" in words(run), f"the command says: {words(run)[-200:]}"
)
