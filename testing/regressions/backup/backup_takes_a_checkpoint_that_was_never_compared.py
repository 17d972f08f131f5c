"""A backup copies a checkpoint that the other replica has yet to confirm. It verifies, and restores a balance that nobody was ever told (BACK-4, BACK-5, CHG-11).

Steps: both replicas serve throughout. r1s0 writes its checkpoints more slowly, as after step 2 of ClockworkSyncsSlow. One bit of an idle account flips in r0s0.
A backup is taken once r0s0 has published its next checkpoint, and before r1s0 has. The replicas then disagree.
Expected: the backup waits for the comparison or takes the earlier checkpoint, or `--verify` fails, or "Replicas disagree" says to distrust it.
Came: "It is whole, and can be restored", and the restored cluster has the wrong balance.
Cause: `BackupReadRequest::Checkpoint` (crates/protocol/src/node/transfers.rs:52) gives the newest published checkpoint, compared or not.
It was not tried on release 0.3.
--control: the backup is taken just after the flip, before that checkpoint. It needs the right to write to the memory of its own child.
"""

import re
import time
from pathlib import Path

from machines import CONTROL, SMALL, World, give_up, new_id, until, verdict
from memory import flip

BALANCE = 0x2A5B6C7
w = World([1, 2], spares=[3], voters=[1, 2, 3], crash_after=400, checkpoint_every="1MiB").up()
file = Path(w.dir, "m2/cluster.toml")
file.write_text('checkpoint_bytes_per_s = "64KiB"\n' + re.sub(r"(?m)^checkpoint_bytes_per_s.*\n", "", file.read_text()))
w.run("restart", "r1s0")
w.open(1, BALANCE + 1), w.pay(1, 1), w.open(2, 10**6)
flip(w.proc("r0s0").pid, BALANCE, BALANCE | 1 << 26)
backup = lambda: w.run("backup", "--to", w.dir + "/backup").returncode
code = backup() if CONTROL else None
while "checkpoint at slot" not in w.log("r0s0"):
    w.wire("r0s0", 10).many([(1, new_id(), 2, 1) for _ in range(500)])
    time.sleep(0.02)
code = code if CONTROL else backup()
w.say("the members are", w.shard()["members"])
until(lambda: "disagree" in w.cli("status").stdout, 90, 1) or give_up("the replicas do not disagree")
w.say("the replicas disagree")
if code or w.run("backup", "--verify", w.dir + "/backup").returncode:
    verdict(True, "the backup was refused")
sizes = [it for key, value in SMALL.items() for it in ("--set", f"{key}={value}")]
w.cli("restore", "--from", w.dir + "/backup", "--dir", w.dir + "/new", *sizes)
balance = int(re.search(r"(?m)^1 (\d+)", w.cli("inspect", w.dir + "/new/r0s0", "--accounts").stdout)[1])
verdict(balance != BALANCE, f"the last answer gave {BALANCE}, and the backup restores {balance}")
