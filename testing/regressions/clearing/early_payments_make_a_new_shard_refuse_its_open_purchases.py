"""A shard that had authorizations before its first account later refuses the reversals and rows of open purchases for good (CLEAR-4, ISO-4).

Steps: a new cluster gets 500 authorizations just before its first account is opened, as when gateways start before the import. Two purchases are
authorized, and `archive expire` removes their start. The first `clear` then posts the row of one, and the other is reversed.
Expected: both are decided, as the ledger has each whole record.
Came: both are `too_old`, and the holds stay.
"""

import struct

from _money import HEAD, REFERENCE, Money
from lib import PatientWire, give_up, new_id
from small_ledger import verdict

c = Money().up(0)
wire, first = PatientWire(c, "r0s0", "issuer"), c.new_id()
payments = [(1, new_id(first >> 80), 1000 + n, 1) for n in range(500)]
opening = [(64 + 16, first, 1, 100_000, struct.pack("<BH", 1, 978) + bytes(8))]
if any(answer[0] not in (1, 3) for requests in (payments, opening) for answer in wire.many(requests)):
    give_up("the first requests")
c.start("archive")
c.start("edge0")
cleared, reversed_ = c.authorize(1), c.authorize(1)
between = c.next_second()
c.cli("archive", "--until-now", check=True)
c.run("archive", "expire", "--yes", "--before", between, check=True)
seen = c.clear(f"{HEAD}1,700,978,purchase,{cleared},P01,{REFERENCE}\n")[1], c.event(1, reversed_, "A01", "reversal", 0), c.held(1)
verdict(seen == (["matched"], "ok", 0), f"the row, the reversal and the holds are {seen}")
