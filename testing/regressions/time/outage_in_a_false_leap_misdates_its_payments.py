"""A payment that is made in a false leap is settled on its true day, even if an outage ends the leap.

Steps: at 23:00 every wall clock leaps eight days ahead, and 200 are paid. Every machine is then down for two hours, and returns with the right time,
which the operator accepts.
Expected: the guide's query gives the 200 for the day before that midnight, or refuses. Needs libfaketime.
"""

import time

from _operating import need, verdict
from _with_archive import WithArchive
from voters import DAY

HOUR = 3_600

c, day = WithArchive().up(0), int(time.time() // DAY) + 1
c.open(1, 10_000)
c.step_to((day + 1) * DAY - HOUR - time.time())
c.await_gap(c.offset)
c.accept_time()
c.step_to(c.offset + 8 * DAY)
c.await_gap(8 * DAY)
need("the payment was not made", lambda: c.pay("r0s0", 1, 200, c.new_id()))
c.outage(2 * HOUR - 8 * DAY)
c.await_gap(2 * HOUR)
c.accept_time()
c.step_to(c.offset + DAY)
c.await_gap(DAY)
c.accept_time()
days = [c.takings(day), c.takings(day + 1)]
verdict(days == [200, 0] or all(isinstance(it, str) for it in days), f"the query gave {days} for the two days")
