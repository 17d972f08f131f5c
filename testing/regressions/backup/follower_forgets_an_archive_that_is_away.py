"""A follower that cannot see the archive for a moment removes the log which that lacks.

Steps: archive an account's opening, and stop the archiver. Start a follower with `--keep 2s`, and pay for a while. The archive's disk is then unmounted
for two of the follower's looks, and comes back. The cluster is destroyed and restored.
Expected: the restore adds the first payment to the archive. The follower "keeps the log from where the cluster's `archive` ends".
Came: that log had expired, and the archive had a gap.
--control: the archive stays.
"""

import os
import time
from pathlib import Path

from _operating import CONTROL, Ledger, need, opening, verdict
from lib import key, new_id


def pay_for(seconds):
    end = time.time() + seconds
    while time.time() < end:
        slot = old.settle([(1, new_id(), 1, 1) for _ in range(50)])[-1][1][0]
        time.sleep(0.05)
    need("the backup is behind", lambda: old.cli("backup", "--verify", saved, "--at-slot", slot).returncode == 0)
    return slot


old = Ledger(checkpoint_every="16KiB")
saved, archive = old.dir + "/saved", old.dir + "/archive"
Path(old.file).write_text(f'archiver = "settlement"\narchive = "{archive}"\n' + old.text)
old.up(0).ask(*opening(1, 10**9))
old.cli("archive", "--until-now", check=True)
old.launch("follower", ["backup", "--cluster", old.file, "--follow", "--to", saved, "--keep", "2s"], "follower.log")
need("the backup did not begin", lambda: old.cli("backup", "--verify", saved).returncode == 0)
old.ask(1, first := new_id(), 1, 300)
pay_for(4)
if not CONTROL:
    os.rename(archive, archive + ".away")
    os.mkdir(archive)
moment = pay_for(11)
old.kill_all()
if not CONTROL:
    os.rename(archive + ".away", archive)

c, source = Ledger(port=7200, init=False), ("--from", saved, "--at-slot", moment)
c.cli("restore", *source, "--name", ",".join(c.nodes), check=True)
for name in c.voters:
    c.start(name)
need("the configuration", lambda: c.run("restore", *source, "--configuration", "--archive", archive).returncode == 0)
for name in c.nodes + c.spares:
    c.start(name)
c.whole().run("archive", "--to", archive, "--after-restore", "--until-now", check=True)
is_found = c.run("lookup", "--archive", archive, "--account", 1, "--id", key(first)).returncode == 0
verdict(is_found, f"the archive has the first payment: {is_found}")
