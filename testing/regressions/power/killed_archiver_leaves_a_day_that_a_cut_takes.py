"""An archiver that ends just after it has made a day's folder leaves that name unsynced for good, and a later power cut takes the day. (ARCH-1, ARCH-2)

Steps: the archive is on a file system that keeps only what POSIX promises. An archiver is killed between making `changes/date=...`
and syncing `changes/`. (With `--failed`, that sync fails once instead.) Three more runs of `archive --until-now` exit with 0. Then
the archive's host loses power, and `archive --until-now` runs again.
Expected: the published files have every change.
Came: it exits with 0, and the day's folder is gone with all that had been published in it. Nothing reports it.
The control leaves out the kill, and cuts the power all the same. A file system with one ordered journal, such as ext4, should hide this.
"""

import glob
import sys
from pathlib import Path

import lib
import pyarrow.parquet
from _common import *

disk = Disk("strict")
archive = disk.path + "/archive"
c = lib.Cluster(BINARY, 7000, **SMALL).up(0)
ids = []


def pay():
    for _ in range(5):
        ids.append(lib.key())
        c.cli("open", "--account", len(ids), "--balance", 100, "--id", ids[-1], check=True)


def published():
    return sum(
        pyarrow.parquet.read_table(pyarrow.BufferReader(Path(name).read_bytes())).num_rows for name in glob.glob(archive + "/changes/*/*.parquet")
    )


archive_all = lambda **check: c.cli("archive", "--to", archive, "--until-now", **check)
pay()
if not CONTROL:
    aim(disk, 1, "syncdir /archive/changes$", **{"fail" if "--failed" in sys.argv else "kill": 1})
    archive_all()
    if not hit(disk):
        lib.give_up("the archiver did not get there")
for _ in range(3):
    pay()
    archive_all(check=True)
if published() != len(ids):
    lib.give_up(f"the archive has {published()} of {len(ids)} changes before the cut")
disk.cut()
code = archive_all().returncode
found = c.cli("lookup", "--archive", archive, "--account", 1, "--id", ids[0])
print("lookup:", " ".join((found.stdout + found.stderr).split())[:250])
verdict(published() == len(ids), f"after the cut `archive --until-now` exits with {code}, and the files have {published()} of {len(ids)} changes")
