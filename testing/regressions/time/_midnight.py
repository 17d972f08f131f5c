"""Opens a gap of an hour just before midnight, and settles both days. Not a test."""

import time

from _operating import need, verdict
from _with_archive import WithArchive
from lib import give_up
from voters import DAY

HOUR = 3_600


def settle_across(is_outage, expected):
    c, day = WithArchive().up(0), int(time.time() // DAY) + 1
    midnight = (day + 1) * DAY
    c.open(1, 10_000)
    c.step_to(midnight - 40 - time.time())
    c.await_gap(c.offset)
    c.accept_time()
    first = c.pay("r0s0", 1, 10, c.new_id())
    if is_outage:
        c.outage(HOUR)
    else:
        c.step_to(c.offset + HOUR)
    c.await_gap(HOUR)
    second = c.pay("r0s0", 1, 200, c.new_id())
    if not first or not second or c.newest_record()["time_micros"] >= midnight * 1e6:
        give_up("the payments were not made before midnight")
    need("ledger time did not reach midnight", lambda: c.newest_record()["time_micros"] > midnight * 1e6, 60)
    while_open = c.takings(day)

    if is_outage:
        c.accept_time()
    else:
        c.step_to(c.offset - HOUR)
    c.await_gap(0)
    c.step_to(c.offset + DAY)
    c.await_gap(DAY)
    c.accept_time()
    days = [c.takings(day), c.takings(day + 1)]
    verdict("the archive is behind" in str(while_open) and days == expected, f"the query gave {while_open!r} in the gap, and {days} after it")
