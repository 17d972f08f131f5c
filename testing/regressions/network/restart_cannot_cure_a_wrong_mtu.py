"""Once a spare's path has failed its trial, `restart` refuses to restart any node, although a restart with a lower `mtu` is the cure (CHG-3; runbook.md, "Set `mtu` ... and restart every node").
Release 0.3 does the restart. A regression of 691e1c68.

Steps: the link to the spare's machine loses datagrams of over 1,300 bytes. Both replicas serve. The operator sets `mtu = 1280` on every host, and follows the runbook.
Expected: the spare takes up the file. So do the nodes, and `wait` passes.
Came: "no spare stands by for shard 0", and "no node was restarted". The replicas go on trying the path with their old `mtu`, so this never ends.
Cause: `standbys` (crates/protocol/src/node/report.rs:253) now leaves out a failed path, and `restart` waits for it in `expect_whole_among` (crates/clockwork/src/commands/change/wait.rs:199).
Control: no datagram is lost. It needs nft, in a network namespace of its own.
"""

import time
from pathlib import Path

from _long_datagrams import LONG
from machines import CONTROL, World, verdict

w = World([1, 2], spares=[3], voters=[1, 2, 3], crash_after=400).up()
w.open(1, 1000)
if not CONTROL:
    w.isolate([3], LONG)
time.sleep(6)
Path(w.file).write_text("mtu = 1280\n" + Path(w.file).read_text())
w.hand_out()
codes = [w.run(*it, "--seconds", 30).returncode for it in (["restart", "spare0"], ["restart"], ["wait"])]
verdict(any(codes) or not w.pay(1, 1), f"`restart spare0`, `restart` and `wait` exit {codes}")
