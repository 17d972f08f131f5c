"""The archive cannot follow the restore of a cluster that it has left for another restore of the same forebear.

Steps: restore a backup, pay 100 in that cluster, archive it and back it up. Restore the first backup once more, with the archive. That turns out to be
a mistake, so restore the second cluster's backup, with the same archive.
Expected: the archive has the opening and the payment, with no gap, as the backup's log has the payment.
Came: `restore` exits with 0, but `archive --after-restore` says to archive to a new place, and the restore's notice keeps lookups failing.
--control: the mistaken restore is left out.
"""

import json
from pathlib import Path

from _operating import CONTROL, Ledger, need, opening, verdict, words
from lib import key, new_id


def decide_and_save(c, request):
    """Returns the options that restore the request's moment."""
    saved = c.dir + "/saved"
    c.launch("follower", ["backup", "--cluster", c.file, "--follow", "--to", saved], "follower.log")
    need("the backup did not begin", lambda: c.cli("backup", "--verify", saved).returncode == 0)
    slot = c.ask(*request)[1][0]
    c.cli("archive", "--to", archive, "--until-now", check=True)
    need("the moment was not backed up", lambda: c.cli("backup", "--verify", saved, "--at-slot", slot).returncode == 0)
    c.kill_all()
    return "--from", saved, "--at-slot", slot


def restore(port, source, check=True):
    new = Ledger(port=port, init=False)
    new.cli("restore", *source, "--name", ",".join(new.nodes), check=True)
    for name in new.voters:
        new.start(name)
    need("the configuration", lambda: new.run("restore", *source, "--configuration", "--archive", archive).returncode == 0)
    for name in new.nodes + new.spares:
        new.start(name)
    return new, new.whole().run("archive", "--to", archive, "--after-restore", "--until-now", check=check)


old = Ledger().up(0)
archive = old.dir + "/archive"
requests = [opening(1, 1000), (1, new_id(), 1, 100)]
first = decide_and_save(old, requests[0])
second = decide_and_save(restore(7200, first)[0], requests[1])
if not CONTROL:
    restore(7400, first)[0].kill_all()
c, archived = restore(7600, second, check=False)
found = [c.run("lookup", "--archive", archive, "--account", 1, "--id", key(it[1])).returncode == 0 for it in requests]
gapless_since = json.loads(Path(archive, "_coverage.json").read_text())["gapless_since_micros"]
verdict(
    archived.returncode == 0 and all(found) and not gapless_since,
    f"the archiver exited with {archived.returncode} ({words(archived)[-150:]}), and lookups found the requests: {found}",
)
