"""A payment that is made in a false leap is settled on its true day, even if a longer outage ends the leap (ARCH-9).

Steps: at 23:30 every wall clock leaps an hour ahead, and 200 are paid. Every machine is then down for two hours, and returns with the right time.
Expected: the guide's query gives the 200 for the day before that midnight, or refuses.
Came: it gives them for the next day. The log is that of slow clocks that were set right, and an outage of one hour. Needs libfaketime.
"""

import time

from _operating import need, verdict
from _restoring import move_to
from _with_archive import WithArchive
from voters import DAY

HOUR = 3_600

c, day = WithArchive().up(0), int(time.time() // DAY) + 1
c.open(1, 10_000)
move_to(c, (day + 1) * DAY - HOUR / 2 - time.time())
c.step_to(c.offset + HOUR)
c.await_gap(HOUR)
need("the payment was not made", lambda: c.pay("r0s0", 1, 200, c.new_id()))
c.outage(HOUR)
move_to(c, c.offset, 2 * HOUR)
move_to(c, c.offset + DAY)
days = [c.takings(day), c.takings(day + 1)]
verdict(days == [200, 0] or all(isinstance(it, str) for it in days), f"the query gave {days} for the two days")
