"""A `backup --cut` that lists the place while a shard splits exits with 0, but lacks the new shard and cannot be restored.

A drill that runs then calls the sound backup damaged. The index is listed first and the log later, which takes seconds in a bucket with a week of files.
Steps: follow into a bucket. Start a cut and a drill, whose listings of the log are slow. Split the shard meanwhile.
Expected: a cut that exits with 0 is "the whole ledger at one slot, with every account once", and the drill passes.
Came: both take a moment after the split, and know only the parent. The cut succeeds, and `--verify` then says that it is damaged.
--control: the split comes before the two commands.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from _following import await_slot, follow, local_bucket
from _operating import CONTROL, Ledger, need, opening, verdict, words
from lib import new_id

PLACE, ACCOUNTS = "s3://vault/ledger", range(1, 41)
bucket, env = local_bucket()
waiting, go_on = set(), threading.Event()


def list_slowly(caller, action, name):
    if caller in ("cut", "drill") and action == "LIST" and "/log/" in name:
        waiting.add(caller)
        go_on.wait(60)


def split():
    c.run("shard", "split", "--shard", 0, check=True)
    await_slot(c, PLACE, max(it[1][0] for it in c.settle([(1, new_id(), account, 1) for account in ACCOUNTS])), env=env)


c = Ledger(spares=3).up(0).whole()
cut = c.dir + "/cut"
follow(c, PLACE, env=env)
await_slot(c, PLACE, max(it[1][0] for it in c.settle([opening(account, 1000) for account in ACCOUNTS])), env=env)
bucket.before = list_slowly
if CONTROL:
    split()
with ThreadPoolExecutor() as pool:
    cutting = pool.submit(c.run, "backup", "--cut", PLACE, "--to", cut, env=env | {"AWS_ACCESS_KEY_ID": "cut"})
    drilling = pool.submit(c.run, "backup", "--verify", PLACE, env=env | {"AWS_ACCESS_KEY_ID": "drill"})
    need("the commands did not list the log", lambda: len(waiting) == 2)
    time.sleep(1) if CONTROL else split()
    go_on.set()
made, drilled, checked = cutting.result().returncode, drilling.result().returncode, c.run("backup", "--verify", cut)
verdict(
    (made or checked.returncode == 0) and drilled == 0,
    f"the drill exits with {drilled}, the cut with {made}, and the cut's --verify with {checked.returncode} {words(checked).partition('error: ')[2]}",
)
