"""A follower goes on with its run in another disk's backup, if that disk gets the device number of the one that it replaces.

That is the usual case: the kernel hands out the lowest free number, and the roots of two file systems of one kind have the same inode.
Steps: disk A has a backup of the cluster. The follower keeps another on disk B. B is unmounted, and A is mounted in its place.
Expected: as in follower_mixes_two_backups_after_a_late_mount, the follower ends, and after its restart A has its old moments and the new ones.
--control: A gets another device number.
"""

import os
import shutil
import subprocess

from _following import await_slot, claimed, follow, verified
from _mounts import enter_own_mounts, mount, unmount
from lib import give_up, until
from small_ledger import CALM, CONTROL, Ledger, need, verdict, words

enter_own_mounts()
c = Ledger(**CALM).up(0).whole()
disk, dock, shelf = c.dir + "/disk", c.dir + "/dock", c.dir + "/shelf"
for folder in (disk, dock):
    os.mkdir(folder)


def insert(path):
    mount("-t", "tmpfs", "-o", "size=64m,mode=700", "disk", path)
    return os.stat(path).st_dev


def insert_with_the_number_of_b():
    """Other programs take and free such numbers too."""
    for _ in range(20):
        if insert(dock) == number:
            return
    give_up("the device number was taken")


try:
    follow(c, shelf)
    await_slot(c, shelf, c.open(1, 1000)[1][0])
    early = c.pay(1, 1)[1][0]
    await_slot(c, shelf, early)
    c.kill("follower")
    number = insert(disk)
    follow(c, disk)
    await_slot(c, disk, c.pay(1, 1)[1][0])
    if CONTROL:
        insert(dock)
    need("disk B is busy", lambda: subprocess.run(["umount", disk], capture_output=True, check=False).returncode == 0)
    if not CONTROL:
        insert_with_the_number_of_b()
    shutil.copytree(shelf, dock, dirs_exist_ok=True)
    need("the follower did not miss its disk", lambda: "unmounted" in c.log("follower"))
    mount("--move", dock, disk)
    late = c.pay(1, 1)[1][0]
    need("the follower neither ends nor goes on", lambda: c.procs["follower"].poll() or claimed(c) >= late, 40)
    went_on = c.procs["follower"].poll() is None
    if not went_on:
        follow(c, disk)
        until(lambda: verified(c, disk, "--at-slot", late), 30)
    runs = [c.cli("backup", "--verify", disk, "--at-slot", slot) for slot in (early, late)]
    saw = [f"{which} moment: {words(run)[-250:] if run.returncode else 'restorable'}" for which, run in zip(("A's old", "the new"), runs)]
    verdict(not went_on and not any(run.returncode for run in runs), f"the follower went on with its run: {went_on}; " + "; ".join(saw))
finally:
    c.kill_all()
    for folder in (disk, *[dock] * 20):
        if os.path.ismount(folder):
            unmount(folder)
