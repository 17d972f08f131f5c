"""A restore fills the archive from the backup's log, however many epochs have passed since the archive's end (BACK-10).

Steps: the follower runs throughout. The archiver stops, a payment is approved, and a replica then fails and returns nine times, which is more
epochs than a lineage keeps. The latest moment is restored.
Expected: the archive has the payment, and no gap.
"""

import json

from lib import key, new_id
from small_ledger import CALM, Ledger, need, verdict

old, paid = Ledger(archive=True, **CALM | {"crash_after": 200}).up(0), new_id()
saved = old.dir + "/saved"
old.launch("follower", ["backup", "--cluster", old.file, "--follow", "--to", saved], "follower.log")
need("the follower did not begin", lambda: old.cli("backup", "--verify", saved).returncode == 0, 60)
old.open(1, 1_000)
old.cli("archive", "--until-now", check=True)
need("the payment was not made", lambda: old.pay(1, 700, paid))
for _ in range(9):
    old.fail_over("r1s0")
    need("the shard does not serve", lambda: old.pay(1, 1))
    old.start("r1s0")
    slot = need("the replica did not return", lambda: old.wait() and old.pay(1, 1), 60)[1][0]
need("the backup is behind", lambda: old.cli("backup", "--verify", saved, "--at-slot", slot).returncode == 0, 60)
old.kill_all()

new, moment = Ledger(port=7200, init=False, **CALM), ("--from", saved, "--at-slot", slot)
new.prepend(f'archive = "{old.dir}/archive"\narchiver = "settlement"\n')
new.cli("restore", *moment, "--name", ",".join(new.nodes), check=True)
for name in new.voters:
    new.start(name)
need("the configuration was not created", lambda: new.run("restore", *moment, "--configuration").returncode == 0)
for name in new.nodes + new.spares:
    new.start(name)
new.whole().run("archive", "--after-restore", "--until-now", check=True)
found = json.loads(new.cli("lookup", "--account", 1, "--id", key(paid), "--json").stdout)
since = found["archive"]["gapless_since"]
verdict(found["changes"] and not since, f"the archive has the payment: {bool(found['changes'])}, and is gapless since {since}")
