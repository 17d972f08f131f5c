"""The runbook and two alarms say "raise `disk_budget`, and restart it", after which the node does not start (STAT-6).

Steps: make a cluster as deploy.md does. Do step 3 of ClockworkRejoinSlow, or step 1 of ClockworkFeedHasGap: raise `disk_budget` in the
cluster file, and restart a node as `systemctl restart` does.
Expected: it serves again.
Came: it exits at every start: "was written under other settings than the cluster file's; put them back to Settings { ... }", a list that
has no `disk_budget`. `clockwork restart` refuses, and running processes stop following the file.
The control restarts the node without raising the budget.
"""

import re
import signal

from _common import *
from lib import give_up

c = Deployed().begin()
budget = re.search(r'^disk_budget = "(\d+) MiB"', c.text, re.MULTILINE) or give_up("`init` wrote no disk_budget")
if not CONTROL:
    c.edit("disk_budget", f'"{int(budget[1]) + 200} MiB"')
c.sig("r1s0", signal.SIGTERM)
until(lambda: c.procs["r1s0"].poll() is not None, 5)
c.kill("r1s0")
c.start("r1s0")
serves = until(lambda: c.ready("r1s0") or c.procs["r1s0"].poll() is not None, 60) and c.procs["r1s0"].poll() is None
verdict(serves, "the node serves again" if serves else "the node does not start: " + c.log("r1s0").splitlines()[-1].replace(c.dir, "DIR"))
