"""A voter whose sync of a new turn has failed writes over its only durable file, so a torn write then leaves it blank (VOTE-7).

Steps: epochs fill a voter's log. The sync of the snapshot that begins its next turn fails once, and the voter exits. It is started again, as a
supervisor would, and its machine loses power during the first write of that start, which is torn.
Expected: it goes on with all that it had synced, as after any torn last write.
Came: it calls its log damaged, and begins empty.
--control: it is killed in place of the failed sync. Needs FUSE, and belongs beside power/_common.py.
"""

import glob
import os
import struct
import time
from pathlib import Path

import lib
from _common import BINARY, CONTROL, SMALL, Disk, aim, hit, verdict


def newest():
    turns = [struct.unpack("<8xQ", Path(f"{folder}/log-{n}").read_bytes()[:16]) for n in (0, 1)]
    return turns.index(max(turns))


disk = Disk("strict")
folder = disk.path + "/voter"
c = lib.Cluster(BINARY, 7000, **SMALL, **{"voters.arbiter0.data_dir": folder}).up(0)
full, end = newest(), time.time() + 120
if not CONTROL:
    aim(disk, 1, f"^sync .*log-{1 - full}", fail=1)
while newest() == full:
    if time.time() > end:
        lib.give_up("the log did not fill")
    c.kill("r1s0")
    c.start("r1s0")
    c.wait(seconds=0.3)
time.sleep(0.5)
c.kill("arbiter0")
# A start syncs both files, and then the snapshot that it has written.
aim(disk, 3, "^sync .*log-", kill=1)
c.start("arbiter0")
c.procs["arbiter0"].wait(10)
if not hit(disk):
    lib.give_up("the start was not cut")
# These disks drop a file's cached pages only if it has an unsynced write, so each gets one that changes nothing.
for n in (0, 1):
    with open(f"{folder}/log-{n}", "r+b") as file:
        file.seek(-1, os.SEEK_END)
        file.write(b"\0")
disk.cut(199)  # This seed keeps the snapshot's first sector, and not its second.
c.start("arbiter0")
time.sleep(1)
damaged = [os.path.basename(path) for path in glob.glob(folder + "/*.damaged")]
verdict(not damaged, f"the voter began blank, and left {damaged}" if damaged else "the voter went on with its log")
