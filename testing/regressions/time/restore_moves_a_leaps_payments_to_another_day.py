"""Restoring a moment from within a brief leap of the clocks leaves that leap's payments on their day (ARCH-9, BACK-10).

Steps: at 22:00 all wall clocks leap eight days ahead, and 200 are paid. A backup is taken, and the clocks come back. Three hours later that backup
is restored with the archive.
Expected: the guide's query gives the 200 for the same day before and after. Needs libfaketime.
"""

import time

from _operating import need, verdict
from _restoring import move_to, restore
from _with_archive import WithArchive
from voters import DAY

HOUR = 3_600

old, day = WithArchive().up(0), int(time.time() // DAY) + 1
old.open(1, 10_000)
move_to(old, (day + 1) * DAY - 2 * HOUR - time.time())
old.step_to(old.offset + 8 * DAY)
old.await_gap(8 * DAY)
need("the payment was not made", lambda: old.pay("r0s0", 1, 200, old.new_id()))
old.cli("backup", "--to", old.dir + "/saved", check=True)
old.step_to(old.offset - 8 * DAY)
old.await_gap(0)
move_to(old, old.offset + 3 * HOUR)
before = old.takings(day)

new = restore(old, old.dir + "/saved")
move_to(new, new.offset, 3 * HOUR)
move_to(new, new.offset + DAY)
days = [new.takings(day), new.takings(day + 1)]
verdict([before, *days] == [200, 200, 0], f"the day had {before}; after the restore the query gave {days} for it and the next")
