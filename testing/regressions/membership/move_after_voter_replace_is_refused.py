"""The documented steps for a machine or a site that is gone for good do not work as they are written.

Steps: three sites of one machine each. East is lost. As sites.md and the runbook say, `voter replace NAME --host NEW --site NEW`
comes first, and then `move r0s0 --host NEW --site NEW`.
Expected (SITE-8): both succeed, and `clockwork wait` ends.
Came: the voter takes port 7400 of the new host, and `move`, which always wants 7400, refuses.
The control gives `move` another port.
"""

import time

from lib import give_up
from machines import *

w = World([1, 2], [3], sites={"east": [1], "west": [2], "north": [3]}).up()
voter = next(n for n in w.on(1) if n.startswith("arbiter"))
w.open(1, 1000)
time.sleep(2)
w.off(1)
w.pay(1, 1) or give_up("no failover")
if w.run("voter", "replace", voter, "--host", host(4), "--site", "south").returncode:
    give_up("the voter was not replaced")
moved = w.run("move", "r0s0", "--host", host(4), "--site", "south", "--seconds", 20, *(["--port", 7500] if CONTROL else []))
if moved.returncode:
    verdict(True, "`move` refused: " + " ".join(moved.stderr.replace(w.dir, ".").split()))
w.name_machines()
w.hand_out()
w.boot(4)
failed = w.run("wait", "--seconds", 30).returncode
verdict(failed, "`wait` did not end" if failed else "the site was replaced")
