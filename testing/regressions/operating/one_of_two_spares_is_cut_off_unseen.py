"""With three replicas, a spare that no replica can use passes `wait` and `status` and raises no alert. Two crashes then stop the shard (STAT-4, STAT-2, STAT-6, FAULT-3).

Steps: three replicas, two spares, five voters: the layout that outlives two machines. A firewall drops the UDP that comes to spare0's machine.
With --between, only the UDP between the two spares is dropped. 15 s later the machines of r1s0 and r2s0 die.
Expected: `wait` ("every spare stands by") fails, or `status` has a note, or ClockworkNoSpareLeft ("out of some replica's reach") fires.
Came: `wait` exits 0, `status` says "2 of 2 spares standing by" with no note, and `shard_standbys` is above 0. After the crashes nothing is decided.
Cause: change/wait.rs:199 (`standbys.is_empty()`), status/copies.rs:98 and ClockworkNoSpareLeft (`== 0`) ask for one standby, and not for min_copies - 1.
1dda7ee7 mended only the case of a hung disk. For --between, no trial covers the path between two spares (node/frames.rs, `has_working_path_to`).
Release 0.3 was not run; it has the same tests of `standbys`.
--control: nothing is dropped. It needs nft, in a network namespace of its own.
"""

import http.client
import re
import sys
import time

from machines import CONTROL, World, verdict

w = World([1, 2, 3], replicas=3, spares=[4, 5], voters=[1, 2, 3, 4, 5], crash_after=400).up()
w.open(1, 1000)
if not CONTROL:
    w.cut([(4, 5), (5, 4)] if "--between" in sys.argv else [(m, 4) for m in (1, 2, 3, 5)], "udp dport 7400")
for _ in range(15):
    w.pay(1, 1)
    time.sleep(1)
page = http.client.HTTPConnection(w.tables["r0s0"]["metrics"], timeout=5)
page.request("GET", "/metrics")
standbys = int(re.search(r"(?m)^clockwork_shard_standbys\S* (\d+)", page.getresponse().read().decode())[1])
code, notes = w.run("wait", "--seconds", 3).returncode, w.status()["notes"]
w.say(w.cli("status").stdout.splitlines()[0])
w.off(2, 3)
paid = w.pay(1, 1, seconds=25)
verdict(not paid and code == 0, f"shard_standbys was {standbys}, `wait` exited {code}, the notes were {notes}; a payment after two crashes: {paid}")
