"""A backup taken just after step 4 of "A replay differs" exits with 0, and then fails `--verify` (BACK-2, STAT-6).

Steps: one bit flips in r0s0 while it serves alone. r1s0 stops, and joins with `--trust-replay-through`. r0s0 is stopped, and a backup is taken.
Expected: it verifies, or the backup waits for the next checkpoint, as a copier does.
Came: it has the checkpoint from before the trusted slot, so its replay differs.
Cause: `would_stop_a_copier` guarded only a peer's call, and not a backup's.
It was not tried on release 0.3.
--control: the backup begins once r1s0 has that checkpoint. The script needs the right to write to the memory of its own child.
"""

import re
import time

from _operating import CONTROL, Ledger, need, opening, verdict, words
from lib import new_id
from memory import flip

BALANCE, BIT = 0x2A5B6C7, 1 << 26

c = (
    Ledger(
        witness_bytes="256MiB",
        checkpoint_bytes_per_s="256KiB",
        replace_after_millis=600_000,
    )
    .up(edges=0)
    .whole()
)
c.settle([opening(account, 1000) for account in (1, 2)])
for _ in range(30):
    c.settle([(2, new_id(), 2, 1) for _ in range(2000)])
c.ask(2, new_id(), 1, BALANCE - 1000)
time.sleep(0.5)
c.kill("r1s0")
c.ask(1, new_id(), 2, 1)
flip(c.procs["r0s0"].pid, BALANCE, BALANCE | BIT)
c.ask(1, new_id(), 1, 5)
c.start("r1s0")
slot = need(
    "r1s0 did not stop",
    lambda: re.search(r"the replay differs.*?slot (\d+)", c.log("r1s0")),
)[1]
c.kill("r1s0")
c.start("r1s0", "--trust-replay-through", slot)
need("r1s0 does not serve", lambda: c.ready("r1s0"))
c.kill("r0s0")
if CONTROL:
    need(
        "no checkpoint",
        lambda: any(
            int(it) >= int(slot)
            for it in re.findall(r"checkpoint at slot (\d+)", c.log("r1s0"))
        ),
        60,
    )
c.cli("backup", "--to", c.dir + "/backup", check=True)
verified = c.cli("backup", "--verify", c.dir + "/backup")
verdict(
    verified.returncode == 0,
    "the backup exited with 0, and --verify says: " + words(verified)[-220:],
)
