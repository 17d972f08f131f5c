"""`migrate` puts a payment that `accept-loss` gave up back into the feed (MIG-1, FEED-1, FEED-3).

Steps: under c86cc828, r1s0 is killed, and r0s0 and the witness approve a payment of 300. Both are then lost, and the loss is accepted.
The shard goes through 34 more epochs, and approves a payment of 5. The cluster is stopped, and is migrated with every folder in its
place, as upgrading.md asks. That of r0s0 has turned up again by then.
Expected: the feed has the opening and the payment of 5, or `migrate` refuses the folder that was given up.
Came: `migrate` and `wait` exit with 0. The feed shows the lost payment as approved, and no reader gets past it to the payment of 5.
"""

import json
import shutil
import subprocess

from _operating import Ledger, need, opening, verdict
from lib import give_up, new_id
from stored import stored


def recipe(old):
    old.up(0).whole()
    old.ask(*opening(1, 1000))
    old.kill("r1s0")
    old.ask(1, new_id(), 1, 300)
    old.ask(3, 0, 1)
    old.feed()
    old.kill("r0s0")
    old.kill("spare0")
    shutil.rmtree(old.dir + "/spare0")
    for name in ("r1s0", "spare0"):
        old.start(name)
    need("no loss was accepted", lambda: old.cli("recover", "accept-loss", "--shard", 0, "--lose-acknowledged-answers").returncode == 0)
    if old.ask(3, 0, 1)[2] != 1000:
        give_up("the payment was not lost")
    last = old.epoch() + 34
    while old.epoch() < last:
        old.kill("r1s0")
        old.start("r1s0")
        old.ask(3, 0, 1)
    old.ask(1, new_id(), 1, 5)


c, _ = stored("0.1", recipe, Ledger, voters=1, crash_after=100, replace_after_millis=3_600_000)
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
