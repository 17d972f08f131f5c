"""A follower that has begun on a bare mount point must not go on with its run in the true backup, once that is mounted.

Both folders are of one cluster, and both have a first run, so their files' names collide.
Expected: the follower ends, and after its restart the true backup has its old moments and the new ones.
"""

import os

from _following import await_slot, follow, verified
from lib import until
from small_ledger import CALM, Ledger, verdict

c = Ledger(**CALM).up(0).whole()
saved, true = c.dir + "/saved", c.dir + "/true"
follow(c, true)
await_slot(c, true, c.open(1, 1000)[1][0])
early = c.pay(1, 1)[1][0]
await_slot(c, true, early)
c.kill("follower")
follow(c, saved)
await_slot(c, saved, c.pay(1, 1)[1][0])
os.rename(saved, c.dir + "/hidden")
os.rename(true, saved)
if not until(lambda: c.procs["follower"].poll(), 20):
    verdict(False, "the follower goes on with its run")
follow(c, saved)
late = c.pay(1, 1)[1][0]
found = until(lambda: verified(c, saved, "--at-slot", late), 30)
verdict(found and len(found["kept"]) == 1 and verified(c, saved, "--at-slot", early), f"the true backup keeps {found and found['kept']}")
