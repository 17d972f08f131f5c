"""A lower `mtu` on the spare mends its path only until it restarts as a witness. Payments then stop (protocol.md: "a lower `mtu` on the spare mends the path"; SPARE-8, FAULT-6).
ad569616 is too narrow. Release 0.3 has no such cure.

Steps: the link to the spare's machine loses datagrams of over 1,300 bytes. The spare alone restarts with `mtu = 1280`, and `wait` passes. r0s0 is killed, and payments go on.
The spare is killed, and starts again at once. It is a race, which about one restart in four loses, so that is repeated.
Expected: payments go on. Came: none is approved for as long as r0s0 stays away.
Cause, by reading: `forget_trials` (crates/protocol/src/transport/paths.rs:132) drops `fitting_bytes`, and the spare is named again before it has sent a probe. None is sent beside a link (node/frames.rs:178).
--control: no datagram is lost. It needs nft, in a network namespace of its own.
"""

import time
from pathlib import Path

from _long_datagrams import load
from _narrow_links import narrow
from machines import CONTROL, World, give_up, until, verdict

w = World([1, 2], spares=[3], voters=[1, 2, 3], crash_after=400).up()
gap = load(w)
if not CONTROL:
    narrow(3)
time.sleep(6)
Path(w.file).write_text("mtu = 1280\n" + Path(w.file).read_text())
w.hand_out(3)
if any(w.run(*it, "--seconds", 15).returncode for it in (["restart", "spare0"], ["wait"])):
    give_up("the path was not mended")
w.kill("r0s0")
time.sleep(4)
until(lambda: gap() < 1, 10) or give_up("the spare did not stand in")
for count in range(1, 16):
    w.kill("spare0")
    w.start("spare0")
    time.sleep(2)
    if not (goes_on := until(lambda: gap() < 1, 28)):
        break
verdict(not goes_on, f"after {count} restarts no batch was approved for {gap():.0f} s, in epoch {w.status()['epoch']} with {w.shard()['members']}")
