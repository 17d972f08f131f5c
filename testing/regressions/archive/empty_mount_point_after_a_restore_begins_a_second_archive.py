"""After a restore, `archive --after-restore` begins a second archive in an empty mount point, and the nodes drop what the real one lacks (ARCH-12, FEED-8).

Steps: a cluster with an archive is restored by the runbook, which leaves a notice in that archive. On the archiver's new host the shared disk is not mounted yet.
The archiver is started with `--after-restore`, and payments go on for a lap of the feed. Then the disk is mounted.
Expected: the archiver refuses the empty place, as the flag says that there is an archive to go on with.
Came: it begins a new archive and confirms it. The real archive then needs `--accept-gap`.
Cause: `first_slot`, in crates/archive/src/writer/restore.rs, asks only whether this cluster has had a confirmation, and `open_after_restore` takes an empty place.
--control: the disk is mounted.
"""

import shutil
from pathlib import Path

from _operating import CONTROL, Ledger, opening, verdict
from lib import new_id


def archived(place=None, **options):
    """A cluster whose file names an archive, as after `init --archive`."""
    new = Ledger(**options)
    new.archive = Path(place or new.dir + "/archive")
    Path(new.file).write_text(f'archiver = "settlement"\narchive = "{new.archive}"\n' + new.text)
    return new


def pay(cluster, count=20):
    cluster.settle([(1, new_id(), 1 + n % 20, 10) for n in range(count)])


def restored(old, **options):
    new, backup = archived(old.archive, port=7200, init=False, **options), old.dir + "/backup"
    new.cli("restore", "--from", backup, "--name", ",".join(new.nodes), check=True)
    for name in new.voters:
        new.start(name)
    new.cli("restore", "--from", backup, "--configuration", check=True)
    for name in new.nodes + new.spares:
        new.start(name)
    return new.whole()


c = archived().up(0)
c.settle([opening(account, 10**9) for account in range(1, 21)])
c.cli("backup", "--to", c.dir + "/backup", check=True)
c.cli("archive", "--until-now", check=True)
c.kill_all()
c = restored(c, feed_bytes="4MiB", id_memory="128MiB")
disk = Path(c.dir, "disk")
if not CONTROL:
    c.archive.rename(disk)
    c.archive.mkdir()
if c.run("archive", "--after-restore", "--until-now").returncode:
    verdict(not CONTROL, "the place is refused")
for _ in range(30):
    for _ in range(15):
        pay(c, 1000)
    c.cli("archive", "--until-now", check=True)
if not CONTROL:
    shutil.rmtree(c.archive)
    disk.rename(c.archive)
code = c.run("archive", "--after-restore", "--until-now").returncode
verdict(code == 0, "the real archive " + ("cannot go on, as the nodes have dropped what it lacks" if code else "is complete"))
