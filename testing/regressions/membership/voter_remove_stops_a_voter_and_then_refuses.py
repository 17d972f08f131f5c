"""After `replica remove`, `voter remove` stops a voter and then refuses to remove it, with advice that is wrong (VOTE-8).

Steps: a cluster of three replicas and five voters goes back to two replicas by the runbook's "Remove a replica set". The operator then removes
the two voters that the third replica had needed, one at a time.
Expected: both are removed, or the command refuses before it stops anything.
Came: "arbiter3 is stopped, but was not removed: ... add another voter first", at every try. The voter stays down, and keeps its seat.
Control: `restart voters` comes between, which lowers the records' f.
"""

import time

from _operating import CONTROL, Ledger, verdict

c = Ledger(replicas=3, voters=5, spares=2).up(edges=0).whole()
c.run("replica", "remove", check=True)
c.whole()
if CONTROL:
    c.run("restart", "voters", check=True)
time.sleep(3)
c.run("voter", "remove", "arbiter4", check=True)
code = c.whole().run("voter", "remove", "arbiter3").returncode
time.sleep(1)
runs = c.procs["arbiter3"].poll() is None
verdict(code == 0 or runs, f"the second `voter remove` exits {code}, and its voter {'runs' if runs else 'is stopped'}")
