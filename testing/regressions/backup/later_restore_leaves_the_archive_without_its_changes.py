"""A restore does not give the archive back the changes that it has moved to `lost/`.

Steps: pay 100 and then 200, and archive both. Restore the moment of the first payment, and run `archive --after-restore`. That moment turns out to be too
early, so restore the moment of the second, with the same archive.
Expected: the archive has both payments, as the backup's log has them.
Came: it lacks the second, and has a gap there. Every command exits with 0.
A moment whose answers an accepted loss gave up has the same gap.
--control: the first restore is only a rehearsal.
"""

import json
from pathlib import Path

from _operating import CONTROL, Ledger, need, opening, verdict
from lib import key, new_id


def restore(port, slot, *archive_options):
    new, source = Ledger(port=port, init=False), ("--from", saved, "--at-slot", slot)
    new.cli("restore", *source, "--name", ",".join(new.nodes), check=True)
    for name in new.voters:
        new.start(name)
    need("the configuration", lambda: new.run("restore", *source, "--configuration", *archive_options).returncode == 0)
    for name in new.nodes + new.spares:
        new.start(name)
    if archive in archive_options:
        new.whole().run("archive", "--to", archive, "--after-restore", "--until-now", check=True)
    new.kill_all()
    return new


old = Ledger().up(0)
saved, archive = old.dir + "/saved", old.dir + "/archive"
old.launch("follower", ["backup", "--cluster", old.file, "--follow", "--to", saved], "follower.log")
old.ask(*opening(1, 1000))
need("the backup did not begin", lambda: old.cli("backup", "--verify", saved).returncode == 0)
payments = [(1, new_id(), 1, amount) for amount in (100, 200)]
early, late = (old.ask(*payment)[1][0] for payment in payments)
old.cli("archive", "--to", archive, "--until-now", check=True)
need("the moment was not backed up", lambda: old.cli("backup", "--verify", saved, "--at-slot", late).returncode == 0)
old.kill_all()
restore(7200, early, *(["--without-archive"] if CONTROL else ["--archive", archive]))
c = restore(7400, late, "--archive", archive)
found = [c.run("lookup", "--archive", archive, "--account", 1, "--id", key(payment[1])).returncode == 0 for payment in payments]
gapless_since = json.loads(Path(archive, "_coverage.json").read_text())["gapless_since_micros"]
verdict(all(found) and not gapless_since, f"the archive has the payments: {found}, and no gap since {gapless_since}")
