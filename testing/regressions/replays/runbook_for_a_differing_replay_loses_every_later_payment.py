"""The runbook's "A replay differs" loses every payment since the sound replica stopped, while it says that nothing is lost (CHG-11, STAT-6).

Steps: r1s0 is down, and r0s0 computes one bit of account 1 wrongly. r1s0 returns, and stops with "the replay differs". Payments on other
accounts go on, and after `replace_after_millis` a spare takes its place from a later checkpoint, which frees the witness. The operator finds
that r1s0 is the right one, and follows step 4: move the other replicas' folders aside, start r1s0 with `--trust-replay-through`, and go on with
step 7 of "Replicas disagree", whose `accept-loss` "loses nothing here, as the other folder has every answer".
Expected: only account 1 needs correcting, and account 2 keeps its acknowledged payment.
Came: the whole shard goes back to the moment when r1s0 stopped.
Control: the operator is done before `replace_after_millis`, so the witness still has the log.
The script takes those steps unless the runbook's text says to leave the serving replicas running.
It needs the right to write to the memory of its own child.
"""

import os
import re
import time
from pathlib import Path

from _operating import CONTROL, Ledger, need, opening, verdict
from lib import give_up, new_id
from memory import miscompute

BALANCE, BIT = 0x2A5B6C7, 1 << 26


def has_later_checkpoint():
    c.settle([(2, new_id(), 3, 1) for _ in range(2000)])
    return any(int(it) > int(slot) for it in re.findall(r"checkpoint at slot (\d+)", c.log("r0s0")))


def start_empty(*names):
    for name in names:
        c.kill(name)
        os.rename(f"{c.dir}/{name}", f"{c.dir}/{name}.diverged")
    for name in names:
        c.start(name)


c = Ledger(spares=2, log_bytes="8MiB", witness_bytes="256MiB", replace_after_millis=600_000 if CONTROL else 30_000).up(edges=0).whole()
c.settle([opening(account, 1000) for account in (1, 2, 3)])
c.ask(2, new_id(), 1, BALANCE - 1000)
time.sleep(0.5)
c.kill("r1s0")
c.ask(1, new_id(), 3, 1)
miscompute(c.procs["r0s0"].pid, {1: BALANCE, 2: 1000, 3: 999}, 1, BALANCE | BIT)
c.ask(1, new_id(), 1, 5)
c.start("r1s0")
slot = need("r1s0 did not stop", lambda: re.search(r"the replay differs.*?slot (\d+)", c.log("r1s0")))[1]
c.kill("r1s0")
need("r0s0 took no checkpoint", has_later_checkpoint)
heirs = [] if CONTROL else need("no spare took the place", lambda: c.status()["shards"][0]["replacements"], 60)
if c.ask(1, new_id(), 2, 600)[0] != 1:
    give_up("the payment was not approved")
keeps_folders = "Leave every replica that serves running" in (Path(__file__).resolve().parents[3] / "docs/operating/runbook.md").read_text()
if not keeps_folders:
    shard = c.status()["shards"][0]
    start_empty(*(name for name in shard["members"] if name not in shard["witnesses"]))
c.start("r1s0", "--trust-replay-through", slot)
if not keeps_folders:
    need("the shard does not serve", lambda: c.ready("r1s0") or c.accept_loss().returncode == 0)
elif heirs:
    need("r1s0 is no spare", lambda: any(it["name"] == "r1s0" and it["state"] == "standby" for it in c.status()["spares"]))
else:
    need("r1s0 does not serve", lambda: c.ready("r1s0"))
    start_empty("r0s0")
balance = c.whole().ask(3, 0, 2)[2]
verdict(balance == 400, f"account 2 paid 600 of 1000, and has {balance} after the runbook")
