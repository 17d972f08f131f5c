"""ClockworkCorruptionFound does not fire for corruption that a node finds as it starts, although that costs its whole folder (STAT-6).

Steps: r1s0 is stopped, a byte of its manifest flips, and it is started. It finds the folder damaged, and copies the shard.
Expected: `clockwork_corruption_found_total` grows, so that the operator looks at that disk.
Came: it stays 0.
Cause: only the scrubs and reads of a running node count (crates/protocol/src/recovery/checkpoints.rs:448, feed/gaps.rs:246).
Release 0.3 has it too.
Control: the byte flips while it runs.
"""

import os
import re
import time

from _operating import CONTROL, Ledger, need, opening, verdict

c = Ledger().up(edges=0).whole()
c.ask(*opening(1, 1000))
CONTROL or c.kill("r1s0")
file = os.open(c.dir + "/r1s0/manifest", os.O_RDWR | os.O_SYNC)
os.pwrite(file, bytes([os.pread(file, 1, 30)[0] ^ 255]), 30)
CONTROL or c.start("r1s0")
line = need(
    "nothing was found", lambda: re.search(r".*(corrupt|damaged).*", c.log("r1s0")), 60
)[0]
c.whole()
time.sleep(1)
count = int(
    re.search(
        r"(?m)^clockwork_corruption_found_total (\d+)", c.get("r1s0", "/metrics")[1]
    )[1]
)
verdict(count > 0, f"corruption_found_total is {count} after: {line[28:]}")
