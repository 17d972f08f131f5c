"""A spare whose disk hangs raises no alert and passes `wait`, if the shard has another spare (STAT-4, STAT-6).

Steps: three replicas and two spares, which it takes to outlive two machines. The syncs of spare0 hang, and `status` says so.
Expected: `clockwork_unhealthy{reason="disk"}` is 1, for ClockworkNodeUnhealthy, and `wait` ("every spare stands by") fails.
Came: it is 0, and `wait` exits 0.
Cause: `health` in crates/server/src/monitor/metrics.rs passes on only a witness's `Unsaved`, and change/wait.rs asks only for one fit standby.
Release 0.3 has it too.
Control: the disk of the replica r2s0 hangs.
"""

import re
import time

from _operating import CONTROL, Ledger, need, opening, verdict, words

c = Ledger(replicas=3, spares=2, voters=5).up(edges=0).whole()
name = "r2s0" if CONTROL else "spare0"
c.run("fault", "disk", name, "hang-sync", check=True)
c.ask(*opening(1, 1000))
need(
    "the hang is not noticed", lambda: "its disk is hung" in words(c.cli("status")), 40
)
time.sleep(2)
line = re.search(r"(?m)^clockwork_unhealthy.*", c.get(name, "/metrics")[1])[0]
code = c.run("wait", "--seconds", 3).returncode
verdict(line.endswith(" 1") and code != 0, f"{line}, and `wait` exits {code}")
