"""`resolve --new` is not refused for an open plain hold that is older than the archive, and its payment is posted twice (CLEAR-10).

  1. A plain hold of 100 has a capture of 40. Other traffic makes the ledger forget its ID, and `archive expire` removes its changes. It is still open.
  2. The row of a second shipment of 55 is the exception `too_old`. Nothing has posted it, so the operator gives `--new`.
  3. The gateway captures that shipment.

Expected: "`--new` is refused for a row of a plain hold that has had no final row", or the capture is declined. At most 95 are paid.
Came: both post, and 150 are paid.
--control: nothing is expired. The row is then `may_be_captured`, and `--new` is refused.
"""

import time

from _common import *
from lib import Wire, give_up, new_id

c = Books(retry_window_millis=4000, id_memory="1MiB")
c.open(1)
hold = c.hold(1, 100)
c.ok("POST", f"1/holds/{hold}/captures", {"amount": "40"})
wire = Wire(c, "r0s0")
for _ in range(600):
    wire.many([(1, new_id(), 1000 + n, 1) for n in range(300)])
    time.sleep(0.06)
    if wire.one(1, int(hold, 16), 999, 1)[0] == 66:
        break
else:
    give_up("the ledger has forgotten nothing")
before = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
c.exceptions()
if not CONTROL:
    c.cli("archive", "expire", "--yes", "--before", before, check=True)
if c.clear(f"account,hold,amount,type,step,reference\n1,{hold},55,partial,P02,7402\n")[0] != 1:
    give_up("the row is no exception")
code = c.resolve(c.exceptions()[0]["key"], "--new")
capture = c.call("POST", f"1/holds/{hold}/captures", {"amount": "55"})["outcome"]
verdict(c.paid(1) <= 95, f"shipments of 40 and 55 took {c.paid(1)}; resolve exited {code}, and the capture got {capture}")
