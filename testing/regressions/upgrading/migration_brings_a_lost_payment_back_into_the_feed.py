"""`migrate` puts a payment that `accept-loss` gave up back into the feed (MIG-1, FEED-1, FEED-3).

Steps: under c86cc828, r1s0 is killed, and r0s0 and the witness approve a payment of 300. Both are then lost, and the loss is accepted.
The shard goes through 34 more epochs, and approves a payment of 5. The cluster is stopped, and is migrated with every folder in its
place, as migrating.md asks. That of r0s0 has turned up again by then.
Expected: the feed has the opening and the payment of 5, or `migrate` refuses the folder that was given up.
Came: `migrate` and `wait` exit with 0. The feed shows the lost payment as approved, and no reader gets past it to the payment of 5.
--control: the shard goes through only a few epochs. Needs CLOCKWORK_C86CC828.
"""

import json
import os
import shutil
import subprocess
import sys

from _operating import CONTROL, Ledger, need, opening, verdict
from lib import give_up, new_id

old = os.environ.get("CLOCKWORK_C86CC828") or give_up("it needs CLOCKWORK_C86CC828")
c = Ledger(old, voters=1, crash_after=100, replace_after_millis=3_600_000).up(0).whole()
c.ask(*opening(1, 1000))
c.kill("r1s0")
c.ask(1, new_id(), 1, 300)
c.ask(3, 0, 1)
c.feed()
c.kill("r0s0")
c.kill("spare0")
shutil.rmtree(c.dir + "/spare0")
for name in ("r1s0", "spare0"):
    c.start(name)
need("no loss was accepted", lambda: c.cli("recover", "accept-loss", "--shard", 0, "--lose-acknowledged-answers").returncode == 0)
if c.ask(3, 0, 1)[2] != 1000:
    give_up("the payment was not lost")
last = c.epoch() + (4 if CONTROL else 34)
while c.epoch() < last:
    c.kill("r1s0")
    c.start("r1s0")
    c.ask(3, 0, 1)
c.ask(1, new_id(), 1, 5)
c.kill_all()
c.bin = os.path.abspath(sys.argv[1])
if (run := c.run("migrate")).returncode:
    verdict(True, "`migrate` refuses") if "r0s0" in run.stderr else give_up("`migrate` failed")
c.reread()
c.up(0)
wait = c.run("wait", "--seconds", 20)
try:
    text = c.cli("feed", "--from", "start", "--until-now", timeout=10).stdout
except subprocess.TimeoutExpired as stuck:
    text = stuck.stdout or ""
changes = [int(json.loads(line)["available_change"]) for line in text.splitlines()]
verdict(changes == [1000, -5], f"the balance is {c.ask(3, 0, 1)[2]}, `wait` exits with {wait.returncode}, and the feed has the changes {changes}")
