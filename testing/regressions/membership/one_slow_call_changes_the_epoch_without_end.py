"""One slow call to the disk of a shard's only replica has the shard change its epoch several times a second. It is new in 9fb35af7.

The journal (hung-checkpoint-looks-healthy.md) says that "no known fault still changes the epoch without end".
Steps: r1s0 dies, and the spare stands in. r0s0 takes 12 s to delete a file of its feed, while its log syncs at once. Payments go on.
Expected, as in 0.3: the shard stays in its epoch, as nobody can take r0s0's place.
Came: from the fifth second on the witness seals every 220 ms, and each new epoch names r0s0 again. That is about 30 epochs, of which a
configuration remembers 16. Payments wait for each change, but are approved.
Cause: one call of 5 s now makes a disk hung, although the replica still works. `is_worth_a_seal` in
crates/protocol/src/membership/failure_detector.rs takes every hung disk to stop the shard anyway, and never asks `can_do_without`.
Control: no call is delayed. Needs strace.
"""

import subprocess
import time

from _operating import CONTROL, Ledger, need, opening, verdict
from lib import new_id

c = Ledger(feed_bytes="4MiB", id_memory="64MiB").up(0).whole()
c.ask(*opening(1, 10**9))
c.kill("r1s0")
c.ask(1, new_id(), 1, 1)
delay = [] if CONTROL else ["-e", "inject=unlink,unlinkat:delay_enter=12s:when=1"]
c.procs["calls"] = subprocess.Popen(
    ["strace", "-f", "-qq", "-o", c.dir + "/calls.log", "-p", str(c.procs["r0s0"].pid), "-e", "trace=unlink,unlinkat", *delay]
)
time.sleep(1)
first = c.epoch()
need("no file was deleted", lambda: c.settle([(1, new_id(), 1, 1) for _ in range(1000)]) and "unlink" in c.log("calls"))
end = time.time() + 13
while time.time() < end:
    c.ask(1, new_id(), 1, 1)
    time.sleep(0.05)
changes = c.epoch() - first
verdict(changes < 5, f"the epoch changed {changes} times")
