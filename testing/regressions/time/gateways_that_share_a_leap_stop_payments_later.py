"""A false leap that was set right in time refuses no payment afterward, even if the gateways shared it.

Steps: every clock leaps an hour ahead, the gateways' too, and more credits are sent than `id_memory` holds. The clocks are set right long before
ledger time follows. The hour passes, here as a step that the operator accepts.
Expected: new payments are decided throughout the time that the leap had shown. Needs libfaketime.
"""

import time

from _operating import need, verdict
from _with_archive import WithArchive
from lib import OUT, Wire, give_up

HOUR = 3_600

c = WithArchive(id_memory="1MiB", retry_window_millis=2_000).up(0)
c.start("archive")
c.open(1, 1_000)
c.step_to(HOUR)
c.await_gap(HOUR)
wire, first, left = Wire(c, "r0s0", "issuer", timeout=30), c.now(), 80_000
while left > 0 or c.now() < first + 30:
    left -= sum(it[0] == 1 for it in wire.many([(2, c.new_id(), 1, 1) for _ in range(400)]))
    time.sleep(0.1)
    if c.now() > first + 200:
        give_up("the credits did not go on")
last = c.now()
c.step_to(0)
c.await_gap(0)

c.step_to(first - 20 - time.time())
# A credit cannot show this gap, as the leap's IDs may leave no memory for it.
need("status shows no gap", lambda: "behind most wall clocks" in c.cli("status").stdout)
c.accept_time()
if c.now() > first:
    give_up("the time of the leap came too soon")
wire, outcomes = Wire(c, "r0s0", timeout=30), []
while c.now() < last and "too_old" not in outcomes:
    outcomes.append(OUT[wire.one(1, c.new_id(), 1, 1)[0]])
    time.sleep(0.2)
verdict(not {"too_old", "overloaded"} & set(outcomes), f"an hour after a leap of {last - first:.0f} s, new payments got {sorted(set(outcomes))}")
