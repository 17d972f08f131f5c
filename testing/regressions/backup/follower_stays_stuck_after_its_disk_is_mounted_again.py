"""A follower whose folder comes back under another device or inode number, as after a new mount, never writes again and never ends.

Steps: the folder goes, leaving an empty one as a mount point would be. Then a copy with all its files takes its place.
Expected: the follower writes nothing into the empty folder, and "waits out any outage".
--control: the very same folder comes back.
"""

import os
import shutil
import time

from _following import await_slot, follow, verified
from lib import until
from small_ledger import CALM, CONTROL, Ledger, need, verdict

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
verdict(found and not strays, f"the backup has a payment from the outage: {bool(found)}; the empty folder got {strays}")
