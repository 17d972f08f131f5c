"""A spare whose host has closed its `frames` port counts as standing by, so nothing warns before the next failure stops the shard (STAT-4, STAT-6).

Steps: a firewall drops the UDP that comes to the spare's machine. With --transfer, its `transfer` port is cut instead, both ways. 20 s later r1s0 dies.
Expected: ClockworkNoSpareLeft ("out of some replica's reach"), and `wait` fails.
Came: `shard_standbys` is 1 on both replicas, and `wait` exits 0. After the crash nothing is decided.
Cause: a replica asked only whether it hears a healthy standby, and not whether that hears it and can fetch from it.
Control: nothing is dropped. It needs nft, in a network namespace of its own.
"""

import http.client
import re
import sys
import time

from machines import CONTROL, World, verdict

w = World([1, 2], spares=[3], voters=[1, 2, 3], crash_after=400).up()
w.open(1, 1000)
if "--transfer" in sys.argv:
    w.isolate([3], "tcp dport 7402")
elif not CONTROL:
    w.cut([(1, 3), (2, 3)], "udp dport 7400")
for _ in range(20):
    w.pay(1, 1)
    time.sleep(1)
page = http.client.HTTPConnection(w.tables["r0s0"]["metrics"], timeout=5)
page.request("GET", "/metrics")
standbys = int(re.search(r"(?m)^clockwork_shard_standbys\S* (\d+)", page.getresponse().read().decode())[1])
code = w.run("wait", "--seconds", 3).returncode
w.say(w.cli("status").stdout)
w.kill("r1s0")
paid = w.pay(1, 1, seconds=20)
verdict(not paid and (standbys > 0 or code == 0), f"shard_standbys was {standbys}, and `wait` exited {code}; a payment after the crash: {paid}")
