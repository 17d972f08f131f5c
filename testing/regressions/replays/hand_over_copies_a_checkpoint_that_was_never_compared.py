"""A hand-over replaces the sound replica with a copy of the faulty one's uncompared checkpoint. The wrong balance is answered, with no alarm (CHG-11, CHG-3, CORE-2).

Steps: r1s0 writes its checkpoints more slowly, as after step 2 of ClockworkSyncsSlow. One bit of an idle account flips in r0s0. Once r0s0 has published its next
checkpoint, and before r1s0 has, the operator runs `drain r1s0 --hand-over`, as `move` does, and starts r1s0 again. No replica ever serves alone.
Expected: the replicas disagree, or the balance is right.
Came: spare0 copies r0s0, r1s0 erases its folder, `wait` passes, and a payment that the account cannot cover is approved.
Cause: a source offers its newest published checkpoint, compared or not (crates/protocol/src/recovery/join/source.rs:301), and `hand_over`
(change/successor.rs) lets a replica go before its own checkpoint of that slot has been compared. It was not tried on release 0.3.
--control: the hand-over comes just after the flip, before that checkpoint. It needs the right to write to the memory of its own child.
"""

import re
import time
from pathlib import Path

from machines import CONTROL, World, give_up, new_id, until, verdict
from memory import flip

BALANCE = 0x2A5B6C7
w = World([1, 2], spares=[3], voters=[1, 2, 3], crash_after=400, checkpoint_every="1MiB").up()
file = Path(w.dir, "m2/cluster.toml")
file.write_text('checkpoint_bytes_per_s = "32KiB"\n' + re.sub(r"(?m)^checkpoint_bytes_per_s.*\n", "", file.read_text()))
w.run("restart", "r1s0")
w.open(1, BALANCE + 1), w.pay(1, 1), w.open(2, 10**6)
flip(w.proc("r0s0").pid, BALANCE, BALANCE | 1 << 26)
while not CONTROL and "checkpoint at slot" not in w.log("r0s0"):
    w.wire("r0s0", 10).many([(1, new_id(), 2, 1) for _ in range(500)])
    time.sleep(0.02)
if w.run("drain", "r1s0", "--hand-over", "--seconds", 60).returncode:
    is_told = "disagree" in w.cli("status").stdout
    verdict(CONTROL or not is_told or not w.runs("r1s0"), f"the hand-over was refused, and `status` says that the replicas disagree: {is_told}")
until(lambda: not w.runs("r1s0"), 20) or give_up("r1s0 did not end")
w.start("r1s0")
code = w.run("wait", "--seconds", 30).returncode
time.sleep(3)
paid = w.pay(1, BALANCE + 1000)
w.say(w.status()["notes"], "r1s0 has its manifest:", Path(w.folder("r1s0"), "manifest").exists())
verdict(bool(paid) and paid[0] == "ok", f"`wait` exited {code}, and a payment of 1000 more than the balance gets {paid}")
