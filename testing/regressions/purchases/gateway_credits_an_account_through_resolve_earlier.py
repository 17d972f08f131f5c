"""A gateway's certificate gets any amount credited, once an operator runs `resolve --earlier` (SEC-2, CLEAR-12).

Rows, credits and refunds need an issuer. But a gateway may note a pending refund, and may record any exception with any reason.
  1. With the gateway's certificate, a refund's row of 1,000,000 is `forbidden`, as it should be.
  2. With the same certificate: a pending refund of 1, and an exception that describes that row, with the reason `before_upgrade`.
  3. An operator runs `clockwork resolve --earlier`, as clearing.md says to after each file that has rows from before a migration.

Expected: nothing is credited. No file had that row, and its purchase began a second ago.
Came: "1 posted", and the account has 1,000,000 more.
--control: the gateway records no exception.
"""

import struct

from _common import *
from lib import PatientWire, give_up, new_id

AUTHORIZE_REFUND, EVENT, EXCEPTION, BEFORE_UPGRADE = 43, 56, 57, 84
c = Books()
c.open(1)
gateway, refund = PatientWire(c, "r0s0", "gateway"), new_id()
P01, FINAL_REFUND_ROW = 101, 3 | 4 | 8
row = struct.pack("<BBqQ", P01, FINAL_REFUND_ROW, 0, 0)
if gateway.one(EVENT, refund, 1, 1_000_000, row)[0] != 69:
    give_up("the row was not forbidden")
if gateway.one(AUTHORIZE_REFUND, refund, 1, 1, struct.pack("<I", 86_400_000))[0] != 1:
    give_up("the pending refund")
if not CONTROL:
    print("the exception:", gateway.one(EXCEPTION, refund, 1, 0, struct.pack("<q", 1_000_000) + row + bytes([BEFORE_UPGRADE]) + bytes(17))[0])
run = c.cli("resolve", "--earlier")
verdict(c.paid(1) == 0, f"the account has gained {-c.paid(1)}; resolve said: {(run.stdout + run.stderr).strip()}")
