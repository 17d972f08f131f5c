"""A killed follower whose last segment cannot be read (EIO) runs again, and backs up nothing more.

Expected: "After a kill, the same command resumes it." It fetches those entries again, and leaves the unreadable file where it is.
--control: that file can be read, and is wrong.
"""

import os
from pathlib import Path

from _following import BAD_SECTORS, await_slot, follow, spoil, verified
from lib import until
from small_ledger import CALM, Ledger, verdict

c = Ledger(**CALM).up(0).whole()
place, env = c.dir + "/saved", os.environ | {"LD_PRELOAD": c.preload("sectors", BAD_SECTORS)}
follow(c, place)
await_slot(c, place, c.open(1, 1000)[1][0])
await_slot(c, place, c.pay(1, 1)[1][0])
c.kill("follower")
last = max(Path(place).glob("log/*/*"))
spoil(last)
follow(c, place, env=env)
slot = c.pay(1, 1)[1][0]
found = until(lambda: verified(c, place, "--at-slot", slot, env=env), 30)
verdict(found and last.exists(), f"the next payment is in the backup: {bool(found)}; the damaged file is still there: {last.exists()}")
