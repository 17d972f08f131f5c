"""A hand-over still replaces the sound replica with a copy of the faulty one, if the fault is only in the later of two checkpoints (CHG-11, CHG-3, CORE-2).
f40f16ef is too narrow.

Steps: those of replays/hand_over_passes_a_checkpoint_that_is_two_behind.py, but the bit flips between the first and the second checkpoint of r0s0.
Expected: the replicas disagree, or the balance is right.
Came: the hand-over waits for the first checkpoint, which agrees. The spare has copied the second. r1s0 erases its folder, and a payment that the account cannot cover is approved.
Cause: `wait_until_compared` (crates/clockwork/src/commands/change/successor.rs:105) waits for whatever the leaving node is writing at its first look, and not for a
checkpoint at or past the one that the successor copied. Release 0.3 never waits.
--control: the bit flips before the first. It needs the right to write to the memory of its own child.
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
published = lambda n: w.log(n).count("checkpoint at slot")
for count in (1, 2):
    if count == (1 if CONTROL else 2):
        flip(w.proc("r0s0").pid, BALANCE, BALANCE | 1 << 26)
    while published("r0s0") < count:
        w.wire("r0s0", 10).many([(1, new_id(), 2, 1) for _ in range(500)])
        time.sleep(0.02)
w.say("published:", published("r0s0"), published("r1s0"), "members:", w.shard()["members"])
if w.run("drain", "r1s0", "--hand-over", "--seconds", 60).returncode:
    is_told = "disagree" in w.cli("status").stdout
    verdict(not w.runs("r1s0"), f"the hand-over was refused, and `status` says that the replicas disagree: {is_told}")
until(lambda: not w.runs("r1s0"), 20) or give_up("r1s0 did not end")
w.start("r1s0")
code = w.run("wait", "--seconds", 30).returncode
time.sleep(3)
paid = w.pay(1, BALANCE + 1000)
w.say(w.status()["notes"], "r1s0 has its manifest:", Path(w.folder("r1s0"), "manifest").exists())
verdict(bool(paid) and paid[0] == "ok", f"`wait` exited {code}, and a payment of 1000 more than the balance gets {paid}")
