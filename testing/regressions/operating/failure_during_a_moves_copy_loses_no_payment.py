"""The other replica's machine is destroyed while `move` has a spare copy the shard, and no payment is lost (FAULT-1, FAULT-3).

`move` once gave up the old copy before the new one existed. It now hands over first, so move_and_one_failure_lose_payments.py destroys its
machine only afterward. Here the spare's copy is held at its first part, payments go on, and r0s0 is destroyed.
Expected: the shard serves again with no operator, and has every payment.
"""

import os

from lib import new_id, reach
from small_ledger import CALM, Ledger, need, verdict

c = Ledger(checkpoint_every="256KiB", **CALM)
points = c.points("spare0")
c.up(0).whole()
c.open(7, 1000)


def has_checkpoints():
    c.ask(16, new_id(), int.from_bytes(os.urandom(6)), 0, bytes(8) + os.urandom(4000))
    return all(any(os.scandir(f"{c.dir}/{name}/parts")) and "checkpointed" in c.log(name) for name in c.nodes)


need("no checkpoint was written", has_checkpoints, 90)
copy = points.trap("job-StorePart")
move = c.launch("move", ["move", "r1s0", "--host", "127.0.0.40", "--port", c.port, "--cluster", c.file], "move.log")
reach(copy)
answers = [c.pay(7, 1) for _ in range(100)]
need("the shard did not serve during the copy", lambda: all(answers) and move.process.poll() is None, 0)
c.destroy("r0s0")
copy.release()
balance = c.balance(7, seconds=60)
verdict(balance == answers[-1][2] == 900, f"the last answer gave the balance {answers[-1][2]}, and after the failure it is {balance}")
