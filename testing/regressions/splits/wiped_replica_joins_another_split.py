"""SPARE-2, SPLIT-5, FAULT-6: a replica rejoins from an empty disk, and a failure only delays a split, which leaves two ordinary shards.

Two `shard split` commands for different shards run at once, and choose the same spares. One child is born on them while the other
parent still lists them as its recruits. One of the child's replicas then loses its disk and starts again. All processes run from then
on and two spares stay free, so `clockwork wait` must succeed. In the control, the commands run one after the other.
"""

import shutil
from concurrent.futures import ThreadPoolExecutor

from lib import give_up, until
from small_ledger import CONTROL, Ledger, say, verdict

SIZES = {"witness_bytes": "16MiB", "log_bytes": "8MiB", "frame_bytes": "64KiB", "feed_bytes": 0}


def attempt():
    """The cluster after the loss of the disk, or None if the two commands did not choose the same spare."""
    c = Ledger(shards=2, spares=6, crash_after=1000, **SIZES).up(0).whole()
    for account in range(1, 17):
        c.open(account, 1000)
    pool = ThreadPoolExecutor(1 if CONTROL else 2)
    runs = [pool.submit(c.run, "shard", "split", "--shard", n, "--seconds", 20) for n in (0, 1)]

    def is_born(spare):
        return any("it was split from shard" in it and "witness_of" not in it for it in c.log(spare).splitlines())

    def is_listed_by(spare, node):
        lists = [it for it in c.log(node).splitlines() if "copy the shard, to become" in it]
        return bool(lists) and spare in lists[-1]

    victim = until(lambda: next(filter(is_born, c.spares), None), 30, 0.005) or give_up("no child was born")
    is_staged = CONTROL or (is_listed_by(victim, "r0s0") and is_listed_by(victim, "r0s1"))
    if is_staged:
        c.kill(victim)
        shutil.rmtree(f"{c.dir}/{victim}")
        c.start(victim)
        say(f"{victim} has lost its disk, and runs again")
    codes = [it.result().returncode for it in runs]
    return (c, victim, codes) if is_staged else c.close()


c, victim, codes = attempt() or attempt() or attempt() or give_up("the commands never chose the same spare")
waited = c.run("wait", "--seconds", 30)
print(c.cli("status").stdout)
if any(c.balance(account) != 1000 for account in range(1, 17)):
    verdict(False, "an account does not have its balance")
parts = {it["shard"]: it["members"] + [f"{n} (retired)" for n in it["retired"]] for it in c.status()["shards"]}
verdict(not waited.returncode, f"{victim} lost its disk; the splits exited with {codes} and `wait` with {waited.returncode}; the shards have {parts}")
