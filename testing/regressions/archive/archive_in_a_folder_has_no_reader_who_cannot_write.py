"""An operator gives a second user the right to read the archive's folder, by its group and by a default access list, before the archiver starts.

archive.md says "Let only archivers write to it", so that user must be able to read the published files and to look a payment up,
and must be able to write nothing. It needs root.
"""

import os
import shutil
import struct
import subprocess
from pathlib import Path

from small_ledger import CALM, Ledger, give_up, verdict

READER = 65534
c = Ledger(archive=True, **CALM)
folder = Path(c.dir, "archive")
folder.mkdir()
os.chmod(c.dir, 0o755)
os.chown(folder, 0, READER)
os.chmod(folder, 0o2750)
# The owner rwx, the reader r-x, the group r-x, the mask r-x, and nothing for others.
entries = [(1, 7, -1), (2, 5, READER), (4, 5, -1), (16, 5, -1), (32, 0, -1)]
try:
    os.setxattr(folder, "system.posix_acl_default", struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *it) for it in entries))
except OSError as error:
    give_up(f"this file system has no access lists: {error}")
(folder / "example").write_text("-")


def as_reader(*command):
    return subprocess.run(command, user=READER, group=READER, cwd="/", capture_output=True, text=True, errors="replace", check=False)


def reads(path):
    return as_reader("cat", path).returncode == 0


reads(folder / "example") or give_up("the reader cannot read an ordinary file there")
(folder / "example").unlink()
c.up(0).open(1, 5000)
c.cli("archive", "--until-now", check=True)
files = [folder / "_coverage.json", *folder.glob("changes/*/*.parquet")]
lookup = as_reader(shutil.copy(c.bin, c.dir), "lookup", "--archive", folder, "--account", "1")
writable = as_reader("find", folder, "-writable").stdout.split()
verdict(
    len(files) > 1 and all(map(reads, files)) and "5000" in lookup.stdout and not writable,
    f"the reader can read {sum(map(reads, files))} of {len(files)} files, and write {writable}. Its lookup says: {lookup.stdout + lookup.stderr}",
)
