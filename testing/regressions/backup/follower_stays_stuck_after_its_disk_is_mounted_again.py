"""A follower whose folder comes back under another device or inode number, as after a new mount, never writes again and never ends.

Steps: the folder goes, leaving an empty one as a mount point would be. Then a copy with all its files takes its place.
Expected: the follower writes nothing into the empty folder, and "waits out any outage".
--control: the very same folder comes back.
"""

import os
import shutil
import time

from _following import await_slot, follow, verified
from _mounts import enter_own_mounts, mount, unmount
from lib import until
from small_ledger import CALM, CONTROL, Ledger, need, verdict

enter_own_mounts()
c = Ledger(**CALM).up(0).whole()
saved, away = c.dir + "/saved", c.dir + "/away"
follow(c, saved)
await_slot(c, saved, c.open(1, 1000)[1][0])
os.rename(saved, away)
need("the follower did not notice", lambda: "unmounted" in c.log("follower"))
os.mkdir(saved)
time.sleep(2)
slot, strays = c.pay(1, 1)[1][0], os.listdir(saved)
os.rename(away if CONTROL else shutil.copytree(away, c.dir + "/copy"), saved)
found = until(lambda: verified(c, saved, "--at-slot", slot), 30)
if not found or strays:
    verdict(False, f"the backup has a payment from the outage: {bool(found)}; the empty folder got {strays}")

# This time it returns on another device.
dock = c.dir + "/dock"
os.mkdir(dock)
mount("-t", "tmpfs", "-o", "size=64m,mode=700", "disk", dock)
os.rename(saved, away := c.dir + "/away-again")
os.mkdir(saved)
time.sleep(2)
shutil.copytree(away, dock, dirs_exist_ok=True)
mount("--move", dock, saved)
slot = c.pay(1, 1)[1][0]
found = until(lambda: verified(c, saved, "--at-slot", slot), 30)
c.kill_all()
unmount(saved)
verdict(found, f"the backup has a payment from after the change of device: {bool(found)}")
