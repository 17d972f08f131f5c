"""`backup --verify` and `restore` pass over a replay that differs from the log's records, so an approved payment silently becomes a decline.

The promise: "Every replay is held to the records" (docs/internals/protocol.md, 8b839f52), and a retry of a request in the backup gets its
first answer (docs/operating/backup.md, CORE-7).
Steps: r1s0 is down, and a witness stands in. One bit of a balance flips in r0s0's memory, and it approves a payment that only the wrong balance
covers. Take a backup, as step 2 of the runbook's "A replay differs" asks. Verify it, restore it, and retry the payment.
Expected: one of the commands says that the replay differs, as r1s0 does for the same entries. Or else the retry gets its first answer.
Came: "It is whole, and can be restored", every command exits 0, and the retry is `insufficient_funds` at the very position of the approval.
The new cluster has no record left that could show it.
Cause: crates/admin/src/backup/replay.rs, replay never asks Ledger::differs_at. Neither does list_accounts in crates/clockwork/src/commands/inspect.rs.
Control: no bit is flipped. The script needs the right to write to the memory of its own child.
"""

import time

from _operating import CONTROL, Ledger, need, opening, verdict
from lib import OUT, give_up, new_id
from memory import flip

BALANCE, BIT = 0x2A5B6C7, 1 << 26


old = Ledger().up(edges=0).whole()
old.settle([opening(1, BALANCE + 7), opening(2, 1000)])
old.ask(1, new_id(), 1, 7)
time.sleep(0.5)
old.kill("r1s0")
old.ask(1, new_id(), 2, 1)
if not CONTROL:
    flip(old.procs["r0s0"].pid, BALANCE, BALANCE | BIT)
payment = (1, new_id(), 1, BALANCE + 1000)
first = old.ask(*payment)
if not CONTROL and first[0] != 1:
    give_up("the flipped bit had no effect")
old.ask(1, new_id(), 2, 1)
backup = old.dir + "/saved"
if old.run("backup", "--to", backup).returncode or old.run("backup", "--verify", backup).returncode:
    verdict(not CONTROL, "the backup was refused")
old.kill_all()
c = Ledger(port=7200, init=False)
for name in c.voters:
    c.start(name)
if c.run("restore", "--from", backup, "--name", "r0s0,r1s0").returncode:
    verdict(not CONTROL, "the restore was refused")
need("the configuration", lambda: c.cli("restore", "--from", backup, "--configuration").returncode == 0)
for name in c.nodes + c.spares:
    c.start(name)
retry = c.whole().ask(*payment)
verdict(retry == first, f"the payment was {OUT[first[0]]} at {first[1]}, and after the restore its retry is {OUT[retry[0]]} at {retry[1]}")
