"""`archive expire` removes old changes, also when the archive's disk has no byte free (ARCH-10).

Steps: the archive has some payments, and another file takes the rest of its disk. The operator runs `archive expire` to make room.
Came: it fails, as it must commit the new horizon before it removes anything. Needs root, for a tmpfs.
"""

import atexit
import ctypes
import os
from pathlib import Path

from _transfers import next_second
from lib import PatientWire, give_up, new_id
from small_ledger import CALM, Ledger, verdict, words

c, libc = Ledger(**CALM), ctypes.CDLL(None)
os.mkdir(disk := c.dir + "/disk")
if libc.mount(b"tmpfs", disk.encode(), b"tmpfs", 0, b"size=64m"):
    give_up("no tmpfs")
atexit.register(libc.umount2, disk.encode(), 2)
c.prepend(f'archive = "{disk}/archive"\narchiver = "settlement"\n')
c.up(0).open(1, 10**9)
PatientWire(c, "r0s0").many([(1, new_id(), 1, 1) for _ in range(1_500)])
horizon = next_second()
c.cli("archive", "--until-now", check=True)
Path(disk, "other").write_bytes(bytes(os.statvfs(disk).f_bavail * os.statvfs(disk).f_frsize))
run = c.cli("archive", "expire", "--before", horizon, "--yes")
if run.returncode and "No space" not in run.stderr:
    give_up(words(run))
verdict(run.returncode == 0, f"`archive expire` exited with {run.returncode}: {words(run)[-200:]}")
