"""Once a spare's path has failed its trial, `restart` refuses to restart any node, although a restart with a lower `mtu` is the cure (CHG-3; runbook.md, "Set `mtu` ... and restart every node").
Release 0.3 does the restart. A regression of 691e1c68.

Steps: the link to the spare's machine loses datagrams of over 1,300 bytes. Both replicas serve. The operator sets `mtu = 1280` on every host, and follows the runbook.
Expected: the spare restarts. The first replica's restart is refused, as payments would stop meanwhile, so it gets SIGTERM. The second restarts, and `wait` passes.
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
codes = [w.run("restart", *it, "--seconds", 15).returncode for it in (["spare0"], ["r0s0"])]
if codes[1]:
    w.proc("r0s0").terminate()
    w.proc("r0s0").wait(60)
    w.start("r0s0")
codes += [w.run(*it, "--seconds", 40).returncode for it in (["restart", "r1s0"], ["wait"])]
verdict(codes != [0, int(not CONTROL), 0, 0] or not w.pay(1, 1), f"the three restarts and `wait` exit {codes}")
