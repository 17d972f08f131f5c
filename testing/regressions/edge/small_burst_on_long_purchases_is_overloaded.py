"""An idle shard refuses most of one batch of 300 events, if their purchases have had nine events each. Release 0.3 takes them all.

Steps: 300 accounts each have a purchase. Twelve times, one gateway sends an increment for each in one message, and rests for 100 ms.
Expected: all are approved. The journal gives refusals as a cost only "during such a flood", and this is 3,000 requests a second.
Came: from the tenth round on, 128 are approved and 172 are `overloaded`.
Cause: `afford_record` in ledger/src/rules/effort.rs charges a record of nine events as much as one of 64.
--control: there are only eight rounds.
"""

import struct
import time
from collections import Counter

from _operating import CONTROL, Ledger, verdict
from lib import PatientWire, new_id

EUROS = struct.pack("<BH", 1, 978)
c, purchases, outcomes = Ledger().up(0), {account: new_id() for account in range(1, 301)}, Counter()
c.settle([(64 + 16, new_id(), account, 10_000, EUROS + bytes(8)) for account in purchases])
wire = PatientWire(c, "r0s0", "issuer", 20)
for step in range(1, 9 if CONTROL else 13):
    payload = EUROS + struct.pack("<BBqQ", step, 0, 0, 0)
    outcomes.update(it[0] for it in wire.many([(64 + 56, purchase, account, 10, payload) for account, purchase in purchases.items()]))
    time.sleep(0.1)
verdict(set(outcomes) == {1}, f"{outcomes[1]} increments were approved, and {outcomes[65]} were `overloaded`")
