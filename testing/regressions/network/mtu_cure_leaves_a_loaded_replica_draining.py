"""The runbook's cure for a wrong MTU works only in an idle cluster. With payments, `restart` of the second replica never ends, and leaves it draining (CHG-3; runbook.md, `path`).
cf4820e7 is too narrow, and its test sends no payments. Release 0.3 was not tried.

Steps: those of restart_cannot_cure_a_wrong_mtu.py, beside a load. The spare restarts with `mtu = 1280`, r0s0 gets SIGTERM and comes back, and then comes `restart r1s0`.
Expected: r1s0 restarts, as r0s0 and the spare have a sound path, and `wait` passes.
Came: "it stays for now, because shard 0 would have fewer than min_copies without it", for good. r1s0 keeps the old `mtu`, and the shard has no standby.
Cause: while the spare stood in, r1s0 lost retransmissions to it and began to pad its heartbeats, so the spare no longer hears it. The command asks only the replicas that stay, but the
node's `need_among` (crates/protocol/src/node/drain.rs:115) uses `ready_joiners`, which wants the standby to hear every member, the leaving one too (membership/failure_detector.rs:274).
--control: no load. It needs nft, in a network namespace of its own.
"""

import time
from pathlib import Path

from _long_datagrams import load
from _narrow_links import narrow
from lib import give_up
from machines import CONTROL, World, verdict

w = World([1, 2], spares=[3], voters=[1, 2, 3], crash_after=400).up()
w.open(1, 1000) if CONTROL else load(w)
narrow(3)
time.sleep(6)
Path(w.file).write_text("mtu = 1280\n" + Path(w.file).read_text())
w.hand_out()
if w.run("restart", "spare0", "--seconds", 15).returncode:
    give_up("the spare did not restart")
w.proc("r0s0").terminate()
w.proc("r0s0").wait(60)
time.sleep(1)
w.start("r0s0")
codes = [w.run(*it).returncode for it in (["restart", "r1s0", "--seconds", 40], ["wait", "--seconds", 15])]
verdict(codes != [0, 0], f"`restart r1s0` and `wait` exit {codes}")
