"""ClockworkCorruptionFound cannot fire for a witness, although its runbook entry has a step for one (STAT-6).

Steps: r1s0 is down, and spare0 stands in. A byte of the witness's manifest flips. It logs "found corruption ... written again without loss".
Expected: `clockwork_corruption_found_total` of spare0 grows, which is all that the alert goes by.
Came: spare0 has no such metric, so nothing tells of the failing disk. The same for a corrupt entry in its log.
Cause: crates/server/src/monitor/metrics.rs:377 gives only a replica's counter. Those of the witnesses (crates/protocol/src/ordering/witness.rs:224, 314)
reach no metric. Release 0.3 has it too.
Control: the byte flips in the manifest of the replica r0s0.
"""

import os
import re
import time

from _operating import CONTROL, Ledger, need, opening, verdict

c = Ledger(witness_bytes="16MiB", replace_after_millis=600_000).up(edges=0).whole()
c.kill("r1s0")
c.ask(*opening(1, 1000))
time.sleep(1)
name, folder = ("r0s0", "r0s0") if CONTROL else ("spare0", "spare0/members/s0-witness")
file = os.open(f"{c.dir}/{folder}/manifest", os.O_RDWR | os.O_SYNC)
os.pwrite(file, bytes([os.pread(file, 1, 30)[0] ^ 255]), 30)
need("the scrub found nothing", lambda: "found corruption" in c.log(name), 60)
time.sleep(1)
counts = re.findall(r"^clockwork_corruption_found_total\S* (\d+)", c.get(name, "/metrics")[1], re.MULTILINE)
verdict(any(map(int, counts)), f"{name} has logged the corruption, and its corruption_found_total is {counts or 'absent'}")
