"""`status` names the wrong runbook for a recruit whose replay differs, if that spare is also the shard's witness (FAULT-3, by the runbook).

Steps: r1s0 dies, and the only spare stands in. One bit of a balance flips in r0s0's memory, and that account is read. The spare is recruited, and its
replay differs. The shard serves on.
Expected: `status` says to follow "A replay differs", which leaves every replica that serves running.
Came: it says that no epoch can begin, and to follow "Replicas disagree". Step 5 of that restarts the only serving replica, which stops the shard.
Cause: `status` asks whether the spare's process is a member, which its witness makes it.
--control: no bit is flipped. The script needs the right to write to the memory of its own child.
"""

import time

from lib import give_up, new_id
from memory import flip
from small_ledger import CONTROL, Ledger, need, verdict

BALANCE, BIT = 0x2A5B6C7, 1 << 26

c = Ledger(crash_after=400, replace_after_millis=12_000).up(0).whole()
c.open(1, 1000)
c.open(2, 1000)
c.ask(2, new_id(), 1, BALANCE - 1000)
time.sleep(0.5)
c.kill("r1s0")
c.pay(2, 1)
if not CONTROL:
    flip(c.procs["r0s0"].pid, BALANCE, BALANCE | BIT)
    if c.balance(1) == BALANCE:
        give_up("the bit was not flipped")
need("the spare was not recruited", lambda: ("copying the checkpoint" if CONTROL else "the replay differs") in c.log("spare0"), 40)
time.sleep(4)
need("the shard does not serve", lambda: c.pay(2, 1))
advice = [line for line in c.cli("status").stdout.splitlines() if line.startswith("spare0: ")]
verdict(not any("Replicas disagree" in line for line in advice), f"the shard serves, and status says {advice}")
