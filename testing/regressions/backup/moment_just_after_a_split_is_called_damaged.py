"""The moments between a split's cut and the next entries of its halves cannot be restored, although `--verify` lists them.

Steps: under a follower, open 40 accounts, archive them, pay once on each, and split the shard. Restore the slot after the cut to one shard.
Expected: every balance and first answer, and the payments in the archive.
Came: "the backup is damaged: in shard 0, the log ends with other buckets than the manifest gives it; use another".
--control: the moment is the cut itself.
"""

import json
from pathlib import Path

from _operating import CONTROL, Ledger, need, opening, verdict
from lib import key, new_id

ACCOUNTS = range(1, 41)
old = Ledger(spares=3).up(0).whole()
saved, archive = old.dir + "/saved", old.dir + "/archive"
old.launch("follower", ["backup", "--cluster", old.file, "--follow", "--to", saved], "follower.log")
need("the backup did not begin", lambda: old.cli("backup", "--verify", saved).returncode == 0)
old.settle([opening(account, 1000) for account in ACCOUNTS])
old.cli("archive", "--to", archive, "--until-now", check=True)
payments = [(1, new_id(), account, account) for account in ACCOUNTS]
answers = old.settle(payments)
old.run("shard", "split", "--all", check=True)
later = max(answer[1][0] for answer in old.settle([(1, new_id(), account, 500) for account in ACCOUNTS]))
need("the split was not backed up", lambda: old.cli("backup", "--verify", saved, "--at-slot", later).returncode == 0)
old.kill_all()
cut = int(next(Path(saved, "index").glob("split-*")).name.rpartition("-")[2])

c, source = Ledger(port=7200, init=False), ("--from", saved, "--at-slot", cut + (not CONTROL))
if (run := c.run("restore", *source, "--name", ",".join(c.nodes), "--json")).returncode:
    verdict(False, "the moment was refused")
for name in c.voters:
    c.start(name)
need("the configuration", lambda: c.run("restore", *source, "--configuration", "--archive", archive).returncode == 0)
for name in c.nodes + c.spares:
    c.start(name)
c.whole().run("archive", "--to", archive, "--after-restore", "--until-now", check=True)
seen = {
    "accounts": json.loads(run.stdout)["rebuilt"][0]["accounts"] == len(ACCOUNTS),
    "balances": [it[2] for it in c.settle([(3, 0, account) for account in ACCOUNTS])] == [1000 - account for account in ACCOUNTS],
    "retries": c.settle(payments) == answers,
    "archive": all(c.cli("lookup", "--archive", archive, "--account", it[2], "--id", key(it[1])).returncode == 0 for it in payments),
}
verdict(all(seen.values()), f"what is right: {seen}")
