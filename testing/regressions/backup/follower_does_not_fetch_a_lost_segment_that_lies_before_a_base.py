"""A follower leaves the moments of a lost segment lost for good if a base follows it, although the nodes still have that log.

Expected: "It logs any damage, never removes a file for that, and fetches again what the nodes still have."
--control: the segment lies after the last base.
"""

from pathlib import Path

from _following import await_slot, bases, follow, verified
from lib import PatientWire, new_id, until
from small_ledger import CALM, CONTROL, Ledger, need, verdict

c = Ledger(checkpoint_every="64KiB", **CALM).up(0).whole()
place, wire = c.dir + "/saved", PatientWire(c, "r0s0")
follow(c, place)
need("the backup did not begin", lambda: verified(c, place))
c.open(1, 10**9)
slot = c.pay(1, 1)[1][0]
await_slot(c, place, slot)
if not CONTROL:
    need("no further base", lambda: wire.many([(1, new_id(), 1, 1) for _ in range(200)]) and len(bases(place)) > 1, 60)
await_slot(c, place, c.pay(1, 1)[1][0])
next(it for it in Path(place).glob("log/*/*") if int(it.name.split("-")[0]) < slot <= int(it.name.split("-")[1])).unlink()
need("the follower did not notice", lambda: "is missing" in c.log("follower"))
found = until(lambda: verified(c, place, "--at-slot", slot), 15, 0.2)
kept = verified(c, place)["kept"]
c.kill("follower")
verdict(found, f"slot {slot} is back: {bool(found)}; the backup keeps {kept}")
