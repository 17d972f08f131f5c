"""The runbook's "Move a node" sends the operator to `give-up` for a shard that waits for a dead machine, and payments stay stopped (STAT-6).

Steps: all replicas lose power, and the machine of r1s0 is gone with its disk. The operator moves r1s0, and follows "If a shard waits for a dead
machine ... If that disk is gone, give it up".
Expected: "Giving the disk up lets it go on", or else the command names `accept-loss`.
Came: the run without the flag advises the flag. With it, the command fails after 30 s, and neither it nor `status` names `accept-loss`.
Control: the operator runs `accept-loss`.
"""

import shutil

from _operating import CONTROL, Ledger, need, opening, until, verdict, words

c = Ledger().up(edges=0).whole()
c.ask(*opening(1, 1000))
for name in c.spares + c.nodes:
    c.kill(name)
shutil.rmtree(c.dir + "/r1s0")
c.start("r0s0")
c.start("spare0")
need("the shard does not wait", lambda: "waits for r1s0" in words(c.cli("status")))
c.run("move", "r1s0", "--host", "127.0.0.50", check=True)
if CONTROL:
    run = c.run("recover", "accept-loss", "--shard", 0, "--lose-acknowledged-answers")
else:
    run = c.run("recover", "give-up", "r1s0", "--risk-acknowledged-answers")
c.start("r1s0")
serves, is_told = until(lambda: c.ready("r0s0"), 15), "accept-loss" in words(run) + words(c.cli("status"))
verdict(serves or is_told, f"the command exits {run.returncode}; the shard serves: {serves}; `accept-loss` is named: {is_told}")
