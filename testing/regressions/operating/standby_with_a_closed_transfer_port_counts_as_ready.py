"""A spare whose host lets no call in to its `transfer` port counts as standing by, so after a false eviction one crash stops the shard with no warning before (STAT-4, STAT-6, SPARE-4).

Steps: the spare's firewall drops what comes to its `transfer` port, and lets its own calls out, as most firewalls do. r1s0 is paused and evicted, the spare stands in,
three payments are answered, and r0s0's machine dies.
Expected: `wait` fails beforehand, as it does since 691e1c68 if the port is cut both ways.
Came: `wait` exits 0 and `status` shows nothing. After the crash r1s0 is "catching up from spare0" for ever. Only the spare has the three payments.
Cause: only the standby makes a trial call (crates/protocol/src/node/frames.rs:100). A replica never calls the standby, although a witness is of use only if a replica can fetch from it.
0.3 has it too.
Control: the port is open. It needs nft, in a network namespace of its own.
"""

import signal
import time

from lib import give_up
from machines import CONTROL, World, verdict

w = World([1, 2], spares=[3], voters=[1, 2, 3], crash_after=400).up()
w.open(1, 1000)
if not CONTROL:
    w.cut([(1, 3), (2, 3)], "tcp dport 7402")
time.sleep(20)
code = w.run("wait", "--seconds", 5).returncode
if code:
    verdict(CONTROL, "`wait` warns")
w.proc("r1s0").send_signal(signal.SIGSTOP)
time.sleep(1.5)
all(w.pay(1, 1, via=["r0s0"]) for _ in range(3)) or give_up("the spare did not stand in")
w.off(1)
w.proc("r1s0").send_signal(signal.SIGCONT)
paid = w.pay(1, 1, seconds=30)
w.say(w.cli("status").stdout)
verdict(not paid, f"`wait` exited 0; a payment after the crash: {paid}")
