"""A hold is declined for good as `ledger_full` although every hold of its shard has expired.

    python3 expired_holds_decline_as_ledger_full.py BINARY [--control]

Steps: a gateway places holds that all expire at one moment, until the shard says `ledger_full`. A second holder places 1,000
such holds in the reserve. Nothing is sent until 7 s after that moment. Then the gateway places one more hold.

Expected (CORE-14, LIM-3): no later request sees an expired hold, the shard is not full, and the hold is placed.
Came: `ledger_full`, which is remembered for that ID.

--control sends 100 reads, one at a time, before that hold, so that the sweep runs.
"""

import struct
import sys
import time

import lib

c = lib.Cluster(sys.argv[1], 7000, voters=3, account_memory="16MiB").up(edges=0)
issuer, gateway = lib.PatientWire(c, "r0s0", "issuer"), lib.PatientWire(c, "r0s0")
issuer.many([(16, lib.new_id(), n, 10**6, bytes(8)) for n in range(1001)])
expiry, placed = int(time.time() * 1000) + 5000, 0


def hold(account, until):
    i = lib.new_id()
    return (6, i, account, 1, struct.pack("<I", max(1, until - (i >> 80))))


for _ in range(40):
    outcomes = [it[0] for it in gateway.many([hold(n, expiry) for n in range(1000)])]
    placed += outcomes.count(1)
    if 9 in outcomes:
        break
else:
    lib.give_up("the memory for holds did not fill")
placed += [it[0] for it in issuer.many([hold(n, expiry) for n in range(1000)])].count(1)
time.sleep(expiry / 1000 + 7 - time.time())
gateway = lib.PatientWire(c, "r0s0")
if "--control" in sys.argv:
    for _ in range(100):
        gateway.one(3, 0, 1000)
outcome, (slot, _), _, _ = gateway.one(*hold(1000, expiry + 10**6))
said = f"a hold {slot - expiry} ms after all {placed} others had expired is {lib.OUT[outcome]}"
if outcome not in (1, 9):
    lib.give_up(said)
print("held:" if outcome == 1 else "BUG:", said)
sys.exit(outcome != 1)
