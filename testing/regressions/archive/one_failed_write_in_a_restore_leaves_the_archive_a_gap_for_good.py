"""The archive gets the changes that only the backup has, although the restore could not write them (BACK-10).

Steps: the continuous backup has a payment that the archive lacks. No file of the archive's `_lookup/` can be written during step 4 of the restore.
Expected: `archive --after-restore` fails for as long as that lasts, and then adds the payment and records no gap.
"""

import json
from pathlib import Path

from lib import key, new_id
from small_ledger import CALM, Ledger, need, verdict

old = Ledger(archive=True, **CALM).up(0)
archive, saved, paid = Path(old.dir, "archive"), old.dir + "/saved", new_id()
old.open(1, 1_000)
old.launch("follower", ["backup", "--cluster", old.file, "--follow", "--to", saved], "follower.log")
need("the follower did not begin", lambda: old.cli("backup", "--verify", saved).returncode == 0, 60)
old.cli("archive", "--until-now", check=True)
slot = need("the payment was not made", lambda: old.pay(1, 5, paid))[1][0] + 1
need("the backup is behind", lambda: old.cli("backup", "--verify", saved, "--at-slot", slot).returncode == 0, 60)
old.kill_all()

new, moment = Ledger(port=7200, init=False, **CALM), ["--from", saved, "--at-slot", slot]
new.prepend(f'archive = "{archive}"\narchiver = "settlement"\n')
new.cli("restore", *moment, "--name", ",".join(new.nodes), check=True)
for name in new.voters:
    new.start(name)
(archive / "_lookup").rename(archive / "away")
(archive / "_lookup").write_text("in the way")
need("step 4 fails", lambda: new.run("restore", *moment, "--configuration").returncode == 0)
for name in new.nodes + new.spares:
    new.start(name)
blocked = new.whole().run("archive", "--after-restore", "--until-now").returncode
(archive / "_lookup").unlink()
(archive / "away").rename(archive / "_lookup")
new.run("archive", "--after-restore", "--until-now", check=True)


def look():
    found = json.loads(new.cli("lookup", "--account", 1, "--json", check=True).stdout)
    return key(paid) in [it["id"] for it in found["changes"]], found["archive"]["gapless_since"]


seen = [look()]
new.run("archive", "--after-restore", "--until-now", "--backup", saved)
seen.append(look())
verdict(
    blocked and seen == [(True, None)] * 2,
    f"step 6 first gave {blocked}; whether the archive has the payment, and since when it is gapless, before and after `--backup`: {seen}",
)
