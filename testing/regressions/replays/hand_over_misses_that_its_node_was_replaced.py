"""If the leaving node is evicted while a hand-over waits for its checkpoint, it erases its folder uncompared. The command waits out its time, and says that it "was not drained",
as it is "not a Clockwork service" (CHG-3, CHG-11). Release 0.3 does not wait, and exits with 0 in a sound cluster. f40f16ef makes the wait common under load.

Steps: r1s0 writes its checkpoints slowly. `drain r1s0 --hand-over`. While that waits, r1s0 is paused for 1.5 s. Load alone did the same twice ("held up too many slots").
Expected: exit code 0 once the spare has the place. With --flip, in which a bit has flipped in r0s0 before, the replicas disagree or the balance is right.
Came: exit code 1 after all of `--seconds`, although the spare has the place. With --flip, a payment that the account cannot cover is approved.
Cause: `wait_until_compared` (crates/clockwork/src/commands/change/successor.rs:102) takes the reply of a node that has become a spare for an obstacle. Only the command
waits for the comparison, and the plan admits the ready recruit at any eviction.
--control: no pause. --flip needs the right to write to the memory of its own child.
"""

import re
import signal
import sys
import threading
import time
from pathlib import Path

from machines import CONTROL, World, new_id, verdict
from memory import flip

BALANCE, FLIP = 0x2A5B6C7, "--flip" in sys.argv
w = World([1, 2], spares=[3], voters=[1, 2, 3], crash_after=400, checkpoint_every="1MiB").up()
file = Path(w.dir, "m2/cluster.toml")
file.write_text('checkpoint_bytes_per_s = "32KiB"\n' + re.sub(r"(?m)^checkpoint_bytes_per_s.*\n", "", file.read_text()))
w.run("restart", "r1s0")
w.open(1, BALANCE + 1), w.pay(1, 1), w.open(2, 10**6)
if FLIP:
    flip(w.proc("r0s0").pid, BALANCE, BALANCE | 1 << 26)
while "checkpoint at slot" not in w.log("r0s0"):
    w.wire("r0s0", 10).many([(1, new_id(), 2, 1) for _ in range(500)])
    time.sleep(0.02)
for delay, what in () if CONTROL else ((4, signal.SIGSTOP), (5.5, signal.SIGCONT)):
    threading.Timer(delay, w.proc("r1s0").send_signal, [what]).start()
code = w.run("drain", "r1s0", "--hand-over", "--seconds", 35).returncode
paid = w.pay(1, BALANCE + 1000)
is_wrong = bool(paid) and paid[0] == "ok"
verdict(is_wrong if FLIP else code != 0, f"the hand-over exits {code}, the members are {w.shard()['members']}, and a payment beyond the balance gets {paid}")
